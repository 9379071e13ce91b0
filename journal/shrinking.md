# Shrinking faults that depend on time

**Problem.** Plain delta debugging (039c919) left a depth-4 failure with five faults. The fifth was a freeze of one second, long before the others. It
only delayed the member's schedule, but without it the four kills missed their windows of 300 ms.

**Options.**

- **Accept it.** No single fault can be dropped, so the promise holds. But the reader looks for a meaning in the freeze, and there is none.
- **Move later faults up by the dropped fault's length.** A freeze delays a sleeper only by the part that outlasts its sleep, so that is the wrong amount for a drop. It is
  kept for shortening, where later faults often hang on the undoing.
- **Follow cues** (b6bfdcd). Each fault remembers the line that came just before it. If a try passes and that line has moved, the fault and all
  later ones move with it, and it is tried again. It costs nothing when the line is gone, which is the usual case for a fault that is needed.
- **Follow cues to another member** (5593104). Without an earlier fault, another member of the table may get the job or the lead. The two then change places.

Faults left at depth 4, in three searches each:

| | `store` | `jobs` |
|---|---|---|
| cues in time | 4, 4, 5 | 6, 5, 4 |
| and across members | not run | 4, 4, 5 |

These are few runs, and they start from different failures. Some useless faults still stay, where dropping one changes the program's random choices. Shrinking
these took 65 to 140 runs.

**Lengths** are found by halving the ratio, from 1 ms up, since most faults need not last at all and the rest may need any size. A kill that lasts 1 ms is not
rewritten as a `restart`, so a result has only kinds of fault that its sweep allows.

**The same failure** takes the member's last line, or a panic's message, without its numbers. The exit code alone would merge every check of a driver. A timeout
takes no line, since what a hung member printed last varies from run to run.

## A twin's cue

A test's failure now and then shrank to three kills where two will do. The first kill only moved the member's rhythm. Without it the others followed their cue, but to the member's twin,
whose boot skew had put the same line a few milliseconds nearer. Then the twin failed, which is not the same failure, and the try was thrown away. A fault now changes members only for a
line that is 2 s nearer. The case that had stuck at three shrinks to two.

## The steps of a shrink

A shrink replays the failed run, and then drops faults, each with its undoing, until no single one can go. Then it shortens each that is left, to within an
eighth or to 1 ms. Each try keeps the seed and follows the recording up to its first edit. Computing is measured afresh from there, so a drop gets
three tries. If a drop moves the line that came just before a later fault, that fault is tried again at the line's new time, and on
whichever member of the table printed it. A try counts only if the same member fails the same way, and if it replays where the run so far did. Faults that a guest asks for are not the episode's, and stay.
No fault moves before `fork_at`, and in a search none moves out of the sweep's time or `members`. A try that fails in a new way is a finding of
the search, if it has room for one and the try has all the file's own faults. Otherwise it is only counted.

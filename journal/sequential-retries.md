# A retry that stops when the evidence is enough

## The problem

A tester's `retry` on MongoDB had counted 10 runs after ten minutes on three cores, and would have needed about 100 minutes. Its progress line stood still, since a run of the new programs counted only after its dozen other plans.
Reading the code showed four costs:

1. It always made 30 pairs, and then stated a luck of 1e-10 or less where it promises 0.05.
2. Each step of an aim replayed the boot. The key of a recording's trunks held the episode's `cues`, which differ from step to step and only say which lines to note.
3. Each shift to a later time ran the whole way there, since it followed the aimed run only up to that one's first fault.
4. A trial's shifts ran one after another. With 60 trials that filled a host, and with fewer it would not.

## When to stop

These figures are exact, from a recursion over the counts of failures, with every seed a new one. "Half a fix" takes a failure from every run to one in five, at the aimed time only.

| rule | pairs if the old programs fail in 100%, 80%, 57%, 30%, 10% of runs | an unchanged failure is called fixed, at its worst rate | half a fix is called fixed |
|---|---|---|---|
| 30 pairs, and then until 0.05 (before) | 30, 30, 30, 30, 51 | 0.030 | 0.001 |
| stop at 0.05 | 3, 4, 7, 14, 49 | 0.038 | 0.51 |
| stop at 0.01 | 5, 7, 10, 21, 51 | 0.030 | 0.33 |
| stop at 0.001, or else as before (8068f1a2) | 7, 9, 15, 27, 51 | 0.030 | 0.21 |

The last is Haybittle and Peto's boundary. It costs next to no error of the stated kind, since chance so seldom reaches it. It was built first, **and it lost for its last column.**
Seven clean runs say much less about a bug that has become rarer than thirty do. Printing which rate they could have missed does not help a script that reads the exit code.

No rule can do with fewer clean runs. If the new programs fail in a share *q* of runs, *n* passes come with a chance of (1 − *q*)^*n*, whatever the old programs did.

**So the rule now leaves out only runs that cannot change the conclusion.** `fixed` takes 30 runs of the new programs, with all their plans, as before.

| left out | why the conclusion is the same |
|---|---|
| The new programs' runs after one has failed | One failure settles `still_fails`. The old ones go on to five failures, so that the rates can be compared |
| The old programs' runs after five failures, at a luck of at most 0.001 | Five failures in 30 against none in 30 give 0.026, however the other 25 end |

The old programs' runs also show which other failures, misses and lost lines are usual. So they all run if the new programs have any of those. `examples/leases` is such a case, and saves nothing by this.
Five failures alone would do for the conclusion. But a sample that ends at a failure makes the stated luck look smaller, so it ends early only far from the bound.
Trials that have begun always end, since failures may end sooner than passes.

`sequential.rs` in the simulated search runs each of 800 seeded retries by default and with `--runs 30`. Their conclusions must be the same, unless 30 were too few to tell and the default went on, as it always has.

| the failure's rate before and after | `fixed` in 100 retries, by default | with `--runs 30` |
|---|---|---|
| 100% and 1% | 59 | 59 |
| 100% and 5% | 19 | 19 |
| 100% and 20% | 0 | 0 |
| 100% and 50% | 0 | 0 |
| 50% and 2% | 43 | 43 |
| 50% and 10% | 2 | 2 |
| 20% and 2% | 53 | 39, and the rest went on |
| 20% and 10% | 1 | 1 |

## What may be shared

| share | outcome |
|---|---|
| One boot for all trials of a side | Rejected, [as before](stages.md#searches-and-retries): a lucky boot would pass for a fix |
| One boot for the old side only | Rejected on paper. The failure's own boot was picked for failing, so the old rate would be too high |
| One boot for a pair, where the change comes after it | Not built. It is fair, but a fix of a database is in the program that boots |
| One boot for all runs of a trial | Built. They always had one recording, and now have its trunks too |
| The way to a shift's time, among a trial's shifts | Built. They follow the trial's run without faults, in the order of their times |
| A snapshot of the first run's boot, to save its one replay | Not built. It is one boot in a trial of about twenty runs |

## Wrong guesses

That recursion left out that the failure's own seed may fail the old programs every time. The simulation did not, and called 12 of 200 unchanged failures fixed at a rate of 5%.
[The old rule had the same flaw](bugs/retry-counts-the-failures-own-seed.md), and it is mended. The counts are now 7, 2, 0 and 0 of 200, at rates of 5, 15, 30 and 60%.

We took 32 times to be the only floor that a short retry needs. `a_bug_that_moves_into_the_last_quarter_is_no_last_check` then gave `fixed` for a bug at 190 to 195 s of 200.
The last quarter got a third as many times as the rest, which was 20 with 30 runs and 11 with 7. The eleventh found the bug, but only the fifteenth comes nearer to the end, and shows that it is no last check.
The last quarter now gets at least 16 times. A retry with a small `--runs` had the same hole.

## What it gave

These are release builds, in turns on three cores of a crowded machine, by `benches/fix_loop.py`. The new one had no link-time optimisation of the host's crates, and has other changes since aad84e86 too.

| core-seconds | aad84e86 | now | ratio |
|---|---|---|---|
| no change, `still_fails` | 174, 161, 162 | 26, 23, 18 | 0.11 to 0.15 |
| the fix, `fixed` | 230, 234, 230 | 163, 166, 177 | 0.71 to 0.77 |

**The aim of a third is missed for `fixed`,** in the best case for it. What is left is the new programs' 30 runs and their plans, which are the evidence.

## What the losing rule gave

`benches/fix_loop.py` has a PostgreSQL that loses writes in every run with `synchronous_commit = off`, which is the best case for stopping early. The builds took turns on three cores of a machine whose load was 55 to 95.
The old one was a release build and the new one a debug build. Times are `task-clock` over all processes.

| core-seconds | aad84e86 | 8068f1a2 |
|---|---|---|
| no change, `still_fails` | 159, 166, 166 | 46, 45, 42 |
| the fix, `fixed` | 292, 223, 209 | 112, 90, 89 |

**The aim of a third was missed as measured:** the ratios are 0.38, 0.40 and 0.43. The debug build accounts for some of that. In a search of the same episode it ran about a fifth fewer branches in a core-second, though it spent less on prefixes.
A release build of it was not timed.

The same debug build with `--runs 30` took 311 core-seconds, once. So stopping early gives 0.29 to 0.36 by itself. The sharing of boots and prefixes was not measured apart, and on a boot of under a second it did not make up for the debug build.
That retry's estimate stood at 328 runs from its tenth second on. Its estimate of the time was twice too long at first, since the runs that boot come first.

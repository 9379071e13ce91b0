# How a search chooses

> Blind jobs now share boots, and replays start from [kept trunks](trunks-along-recordings.md), so the core-seconds below are of an earlier design.

**Problem.** A blind sweep's chance of a bug falls with each fault that must land in its window. On a simulated cluster whose windows are 200 ms
in every 5 s, a million branches of eight faults failed 34,860 times at depth 1, 549 times at depth 2, 4 times at depth 3 and never at depth 4.
Programs are unmodified, so there is no coverage to go by.

**The choice** (039c919). Each shape of log line belongs to the run that showed it with the fewest faults. A job replays such a run and forks
branches with a fault just after the line. [The manual](../docs/internals/search.md#how-it-chooses) has the rules. Agents reduce output to a few signs when
a run ends, so the controller reads no logs, and other episodes pay nothing.

## The weights

They were set on the simulation in `crates/farm/search/tests/simulated`, where a search takes under a second. Each figure is the geometric mean
of the branches to the first failure, over 24 seeds. "All" also covers depths 1 and 6, a tight `faults`, and logs that show a rung only as a number, only
once, or only every second time. Differences under about 15% are noise. Each variant was one constant, so none has a commit.

| variant | depth 4 | with 400 distracting lines | all |
|---|---|---|---|
| first guess: weight 1 / (√hits × tries) | 548 | 4,374 | 1,188 |
| no regard for how often a sign was hit | 896 | 5,053 | 1,542 |
| 1 / (hits × tries) | 446 | 4,356 | 1,013 |
| tries squared; its root | 393; 446 | 3,210; 4,074 | 1,083; 1,078 |
| never a second fault in a branch; often one | 552; 571 | 3,453; 3,843 | 1,112; 1,095 |
| *second guess: 1 / (hits × tries), and later lines more often* | 459 | 3,882 | 1,079 |
| twice the weight for each fault that a state has had | 2,580 | 11,999 | 2,765 |
| four times | 7,896 | 18,728 | 5,743 |
| favour lines that a short silence follows | 389 | 1,896 | 776 |
| favour lines at which the state's own faults came | 430 | 5,961 | 942 |
| **both, and hit the printer more often** (cd09486) | 356 | 3,550 | **733** |
| that, with half the weight for each fault | 535 | 4,322 | 990 |

The wrong guess was that deep states deserve more. A state with many faults is mostly one with useless faults, and favouring those was the
worst change tried. Favouring shallow ones lost too. What matters is rarity, and where in time the fault lands.

## On guests

`benches/search.py`, with the four programs of `benches/planted`. `shards` and `spool` were kept aside: no constant was set by them, though `shards` ran once
for 6 s to try the page. The same model wrote all four and the search. Figures are core-seconds of all processes, as medians of three
searches on four to eight cores, or per failure of a sweep. The machine's load was 50 to 160 on 32 cores, so the branches in brackets are the steadier figure.

| depth | `store` | `jobs` | `shards` (aside) | `spool` (aside) |
|---|---|---|---|---|
| search, 1 | 3.8 (14) | 2.2 (8) | 2.6 (11) | 3.3 (20) |
| search, 4 | 45 (332) | 28 (352) | 38 (381) | **not found**; then 63 (684) |
| search, 5 | 45 (306) | 35 (400) | 72 (726) | not run |
| search, 6 | 81 (547) | 47 (437) | 70 (679) | 383 (5,064); one of three not found in 3 minutes |
| sweep, 1 | 2.9 (18) | 1.1 (10) | 1.0 (7) | 5.9 (56) |
| sweep, 2 | 1 failure in 307 | none in 191 | 1 in 218 | none in 251 |
| sweep, 3 | not run | none in 545 | none in 603 | not run |

The depth 4 row's first figures are of 8f11227, and the other searches of 34a7b3e. The mended twins gave no failure in 446 to 1,021 branches each.

A sweep was not run until it failed at depth 4. From depth 1 to 2 its rate fell about 300 times on guests, and 60 times in the simulation. Even at 60, depth 4 would
take it over a million core-seconds. At depth 1 a search needs about as many branches as a sweep, and up to 2.6 times its core-seconds per failure,
since the search's figure includes starting a farm, a boot for every eight branches, and the branches that ran beside the failing one.

**What keeping programs aside caught.** `spool` prints random user names. The first way to learn such words gave up on a place after 32 new ones, in one pass. So each
boot made about 200 shapes that were seen once, and those drew the tries: a search of five minutes ended, as far as its running time shows, with nothing.
Since 34a7b3e the agent reads the output twice, and blanks words that are rare among a member's distinct lines. `spool`'s figures are from after that fix, so
they no longer count as unseen. It is still the slowest, since its weak line looks the same on every rung.

## The window

A search could place faults anywhere, but a driver that checks at the end would then fail under a fault that no sweep could draw. So it stays within the time that
the sweep can reach, and keeps its least gap and its lengths. It does not keep the longest gap, since a cue may come later than that.

## Bounds

Over a million simulated branches the stored state was 1.86 MB after 10,000 and 1.98 MB at the end, with about 200 runs kept. The search's own work was 58 µs a branch, in a debug build.

## Which lines, and which jobs

A job picks a sign, favouring those that are rare and little tried. It replays the state up to there, on any host, and forks eight
branches. Each adds a fault just after that line or a later one, most often on the member that printed it. It favours lines that a short
silence follows, since they announce a task, and lines at which the state's own faults came. One job in ten
draws blindly from `fork_at`. Those share a boot among 48 branches. If the state drew numbers, every second job adds no fault, and forks
just after the sign, or just before the draw that led to its edge.

A replay seldom starts from the boot. Each agent [keeps trunks](../docs/how-to/fork.md#cached-base-runs) along the recordings that it has followed, just before their first fork and
where jobs left them, and starts from the latest that has the job's past. The tries of a shrink and the runs of a retry do the same.

One kind of sign is an edge of an instrumented program, first hit or hit more often than ever, up to 128 times. Of a run's new ones, 12 of each stand for the rest.

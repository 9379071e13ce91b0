# Whether busy programs replay

The fix for [replays of busy loops](bugs/replay-of-a-busy-loop-often-differs.md) was checked on one program with drawn arguments. That shows little about loops of other shapes.

So `checks/busy_replays.py` generates the programs. Each has one to four loops out of sixteen: stores to a heap of 4 KiB to 48 MiB, library calls, locks, recursion and readings of the clock.
It draws one to four threads and CPUs, one of four kinds of timer with a period of 1 to 250 ms, and the compiler's flags. A fifth are built with AddressSanitizer, ThreadSanitizer or UBSan.
A replay counts if it exits with 0 and prints what its run did, which includes each thread's count of rounds.

All ran at low priority on four cores of a crowded VM, beside builds and tests on the same cores.

| programs | build | at once | replayed | a run and its replay |
|---|---|---|---|---|
| seeds 0 to 999 | 8801d050, release | 8 | 1,000 of 1,000 | 2 s at the median, 33 s at most |
| seeds 1,000 to 1,999 | 0312638b, debug | 6 | 1,000 of 1,000 | 2 s at the median, 72 s at most |
| seeds 0 to 199 | 9b1f49ad, release | 4 | 200 of 200 | |
| seeds 0 to 199, with sweeps | 9b1f49ad, release | 4 | **198 of 200** | |
| seeds 0 to 999, with sweeps | 6ed5201b, release | 8 | 1,000 of 1,000 | |
| threads that fill a map for half a second, twice each on 1, 2 and 4 CPUs: Java with the Serial, Parallel, G1, Shenandoah and Z collectors, Go and Node | 8801d050, release | 4 | 42 of 42 | 2 to 28 s |

Nothing needed mending. A model wrote the generator. At first it found nothing in 9b1f49ad either, so half of the programs now also sweep their whole heap in each round.
Two of those then met that release's [panic](bugs/replay-panics-beside-reserved-addresses.md). None met its replay that gives up, so these runs are weak evidence about that bug.
Charges are measured, so a seed fixes the program and not where it is stopped. CI keeps the fixed loops of `library_loops`.

# The host's load can flip a verdict (narrowed)

- **Found by:** An earlier tester, which was a model.
- **How it showed:** On a crowded machine the same work read up to twice as long, and missed its deadline.
- **Cause:** Work is charged by the host's CPU time, which grows when others empty the core's caches or use its sibling. On plain Linux in the same VM, one Python loop
  took from 68 to 174 ms of CPU time, in stretches, and as long with 29 preemptions as with 111.
- **Fix:** For short work, [hand-offs and a lost core are no longer charged](timed-tests-fail-on-crowded-cores.md#timers-and-echoes-read-late). Long work reads as before.
- **Test:** The reproducer stays open.
- **Tried, and left:** Counting instructions needs counters, and this VM's `perf_event_open` has none. Free computing does not depend on the host.

**Scaling by a reference loop was built, and dropped.** After each lap of over 0.5 ms the kernel timed a loop of independent instructions, and scaled the lap by that loop's best time over
its present one. These are milliseconds for 120 jobs each, with both builds side by side at a load of about 70:

| | least | median | 90th percentile | most |
|---|---|---|---|---|
| a Python loop | 56 | 130 | 146 | 152 |
| the same, scaled | 52 | 91 | 141 | 152 |
| a chain of multiplications | 58 | 64 | 66 | 69 |
| the same, scaled | **30** | **44** | 58 | 62 |

Python's spread stays, presumably since a run that never has its core to itself never learns the best time. And work that a busy sibling does not slow reads half as long as it can ever take, which gives false passes.

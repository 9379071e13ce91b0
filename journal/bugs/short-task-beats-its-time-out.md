# A task of a few milliseconds can beat a shorter time-out (narrowed)

This is what was left of [large-heap-beats-its-time-out](large-heap-beats-its-time-out.md), which has who found it.

- **Cause:** A burst ran whole or to the host's tick, so its stores showed up to 8 ms early.
- **Fix:** A thread that is new, or has lately had a burst of 0.25 ms, is split when something is due. A long burst that has paid so far runs on only until then, and not to the next tick.
- **Test:** `paying_afterwards::a_short_task_beats_no_time_out`.
- **Cost:** Up to 5% of a member's CPU time, and 0.1 s beyond that. With the other splits that came with it, 150 s of the etcd example took 4% longer, and 11% with `cpus = 4`
  (medians of three pairs of debug builds in `interleave.py`, on a crowded machine).

These are the tasks of 30 that were done at their time-out, over six runs with one CPU or two:

| task | time-out | before | now |
|---|---|---|---|
| 1 ms | 0.4 ms | 21 to 29 | 0 |
| 3 ms | 0.5 or 2 ms | 19 to 27 | 0 |
| 7 ms | 5 ms | 3 to 13 | 0 to 2 |
| 20 ms | 18 ms | 4 to 11 | 0 to 1 |
| 3 ms, beside a wake-up every 0.2 ms | 0.5 ms | 24 to 27 | 14 to 21 |

**Two mistakes on the way.** A new thread's spin was always split before a tick could meet it, and so was never looked at: such a split now looks first. And naming a place runs the thread on for 100 µs
off the clock, so work that was split often read 0.92 of its time: that is now charged.

**Left:** The last row, which uses up the budget, and a task after more than 16 short bursts. The reproducer stays open for that one. A timer for every burst would end it, and was only argued: arming one
takes 6 µs, which is more than most bursts do.

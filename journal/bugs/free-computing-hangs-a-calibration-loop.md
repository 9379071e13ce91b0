# Free computing hangs a calibration loop

- **Found by:** The tester of the core, which was a model.
- **How it shows:** Stock .NET 10 from conda-forge, with a program that only awaits four `Task.Delay(1000)` six times: charged, it passes in 0.3 s. With free computing and two CPUs it is at 5 ms of cluster time when a `real_limit` of 40 s ends it, with no notice; with one CPU it takes 16 s. A program that only calls `Thread.SpinWait(10)` and sleeps is `incomplete` on both, and the notice names the finalizer's thread, which measures `YieldProcessor`. Under some seeds the C loop escapes, for a reason that was not found. The script has a loop in C that works as the runtime's `MeasureNsPerYield` does.
- **Cause:** With free computing a round between two readings takes only their 20 ns, however long it is, so each estimate is many times the last, up to 2^31 `pause`s. The burst is stopped only after 5 s (`LONGEST_FREE_NS`, crates/guest/kernel/src/sched/burst.rs), for each thread anew, and even then runs to its end.
- **Fix:** With free computing a reading costs 1.2 µs, which is about what a thread that never waits paid already.
- **What failed:** 250 ns mended the loop in C, but .NET 10 still computed for 5 s. From 250 ns on it takes the clock for a slow one and measures for 4 µs, over which its rounds grow a million times.
  200 ns (in 56fec295) avoided that, but under most seeds .NET's main thread still computed for 7 s, as it had before. We took that for a second loop, which doubles its rounds until one takes a microsecond.
  With 1.2 µs that program passed under 12 seeds of 12, on one CPU and on two, in about 0.3 s each.
- **Test:** `time::with_free_computing_a_loop_that_sizes_its_rounds_by_the_clock_stays_short`.

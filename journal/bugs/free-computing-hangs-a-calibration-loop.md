# Free computing hangs a calibration loop

- **Found by:** The tester of the core, which was a model.
- **How it shows:** Stock .NET 10 from conda-forge, with a program that only awaits four `Task.Delay(1000)` six times: charged, it passes in 0.3 s. With free computing and two CPUs it is at 5 ms of cluster time when a `real_limit` of 40 s ends it, with no notice; with one CPU it takes 16 s. A program that only calls `Thread.SpinWait(10)` and sleeps is `incomplete` on both, and the notice names the finalizer's thread, which measures `YieldProcessor`. Under some seeds the C loop escapes, for a reason that was not found. The script has a loop in C that works as the runtime's `MeasureNsPerYield` does.
- **Cause:** With free computing a round between two readings takes only their 20 ns, however long it is, so each estimate is many times the last, up to 2^31 `pause`s. The burst is stopped only after 5 s (`LONGEST_FREE_NS`, crates/guest/kernel/src/sched/burst.rs), for each thread anew, and even then runs to its end.
- **Fix:** None yet, and no code was tried. A free burst that is only a counted loop of `pause` could cost time, or end at once. Until then, use charged computing.
- **Test:** `reproducers/open/free-computing-hangs-a-calibration-loop.sh`.

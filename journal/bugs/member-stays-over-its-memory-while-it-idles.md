# A member stays over its memory while it idles

- **Found by:** The tester of the core, which was a model.
- **How it shows:** A program takes 8 MiB in a member of 4 MiB, sleeps for 50 minutes and exits with 0, and the episode passes. Python with 65 MiB of data under a cap of 64 MiB (69 MiB resident) passed 1 run of 4, and with 64 MiB 3 of 4.
- **Cause:** `MEASURE_AFTER_NS` (crates/host/agent/src/part/turns/memory_use.rs) counts only the real time that the member runs, at least 10 ms. Nothing measures it before a long warp or the verdict.
- **Fix:** None yet. One way is to measure a member that may have reached its cap before a long warp, and before the verdict.
- **Attempts:** No code was tried. A look before each long warp and the verdict adds a kill at the barrier, which a recording must hold, and costs each warp a measurement.
- **Test:** `reproducers/open/member-stays-over-its-memory-while-it-idles.sh`.

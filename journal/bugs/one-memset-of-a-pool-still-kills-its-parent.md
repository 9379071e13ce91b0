# A large overshoot in shared memory still kills a bystander

- **Found by:** The tester of [the fix for overshoot](late-kill-for-memory-takes-a-second-process.md), a model. It is older than that fix.
- **How it showed:** In a member of 256 MiB, a worker's one `memset` filled a pool of 800 MiB. It was killed only at the end, and then so was its parent, "using 0 MiB".
- **Cause:** Nothing is counted during one call or one repeated instruction, and that fix excuses at most 96 MiB and half of `memory`.
- **Fix:** By [one rule for memory](../charging-memory.md), a shared page is charged before it is given, so the writer stops at the limit.
- **Test:** `memory_kills::one_that_only_maps_a_pool_outlives_the_worker_that_overfills_it`.

# A process that computes is killed for a pool that it never touched

- **Found by:** The tester of [the fix for overshoot](late-kill-for-memory-takes-a-second-process.md), a model. It is older than that fix.
- **How it showed:** A worker overshot in a pool and was killed. Its parent then computed until an alarm, and was killed too. In another program a parent of 50 MiB was chosen over a hog of 60, in 6 to 11 runs of 20.
- **Cause:** By the tester's reading: the digest of a preempted loop reads each page that `mincore` finds, and for shared memory those are everyone's. The host then maps them in that process, and the census takes that for use.
- **Fix:** By [one rule for memory](../charging-memory.md), a process's use of shared memory is the pages that it has opened. A digest leaves the others out.
- **Test:** `memory_kills::one_that_only_maps_a_pool_outlives_the_worker_that_overfills_it`.

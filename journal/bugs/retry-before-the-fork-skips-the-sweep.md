# `retry` of a failure before the fork skips the sweep

- **Found by:** A tester of the fix for a failure before the fork, a model. It is older than that fix.
- **How it shows:** The trunk fails before the fork, and so does the branch of a sweep. With more patience `run` still fails that branch in the same way, under its drawn fault. `retry` of it says `fixed`.
- **Cause:** `Times::of` in `retry/shifts.rs` takes only written branches.
- **Before the fix:** [The attempt for written branches](retry-of-a-failure-before-the-fork-never-heals.md) left this case out.
- **Fix:** [The whole plan, and one run of the file](../whole-plan.md): the folder has the branch's drawn faults, and every seed runs them.
- **Test:** `retries::a_sweeps_faults_come_though_its_trunk_failed_before_the_fork_or_a_shrink_dropped_them`.

# `retry` says `fixed` when `shrink` has dropped the drawn faults

- **Found by:** A tester of the fix for a failure before the fork, a model. It is older than that fix.
- **How it shows:** A branch of a sweep fails under a written fault, and `shrink` drops the later drawn one. With more patience `run` still fails that branch under the drawn fault, but `retry` of the shrunk run says `fixed`.
- **Cause:** `Times::of` knows only the drawn faults that the shrunk run has kept.
- **Fix:** [The whole plan, and one run of the file](../whole-plan.md): a shrink hands on the plan that it began with.
- **Test:** `retries::a_sweeps_faults_come_though_its_trunk_failed_before_the_fork_or_a_shrink_dropped_them`.

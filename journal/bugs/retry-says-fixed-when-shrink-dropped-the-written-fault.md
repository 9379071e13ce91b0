# `retry` said `fixed` when `shrink` had dropped the file's own fault

- **Found by:** A model that tested [the fix for a shrunk one](retry-says-fixed-of-a-shrunk-written-fault-beside-a-drawn-one.md). It is older than that fix.
- **How it showed:** A drawn freeze runs into the file's own full disk, and `shrink` drops the disk's fault. With more patience `run` still fails, but `retry` of the shrunk run says `fixed`.
- **Cause:** The file's faults are restored only if the plan has kept one, and a drawn fault may overlap them only if the plan shows such an overlap.
- **Fix:** The file's faults are restored whatever the plan has kept. Where that brings one back, a drawn fault may overlap them by the rule that a sweep draws by. That costs up to twice the lengthened runs.
- **Attempt that failed:** Restoring them alone was not enough, since the second condition then refused the plan.
- **Test:** `origins::a_drawn_fault_runs_into_one_of_the_files_that_a_shrink_has_dropped` in the simulated search, which fails without the fix. The tester's script passes too.

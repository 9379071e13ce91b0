# `retry` of a failure before the fork never heals

- **Found by:** A model that tested the fixes to `retry`. 9b1f49ad has it too.
- **How it shows:** The trunk cuts a server off, each branch heals it, and the driver gives up before the fork. With more patience every branch passes, but `retry` says `still_fails`.
- **Cause:** A trunk that ends before its fork never hears of a branch's faults, so the folder's `episode.json` has the cut with no heal. Only its `branch.toml` has both.
- **Fix:** `retry` takes the fork and the faults that were yet to come from that file, if the trunk's faults are the first ones there. It costs one more file read. A folder without the file is retried as before.
- **Test:** `findings::a_failure_before_the_fork_is_retried_with_its_branchs_faults`, which fails without the fix. The tester's script passes too.

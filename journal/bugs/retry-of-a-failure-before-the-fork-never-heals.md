# `retry` of a failure before the fork never healed

- **Found by:** A model that tested the fixes to `retry`. 9b1f49ad has it too.
- **How it showed:** The trunk cuts a server off, each branch heals it, and the driver gives up before the fork. With more patience every branch passes, but `retry` says `still_fails`.
- **Cause:** A trunk that ends before its fork never hears of a branch's faults, so the folder's `episode.json` has the cut with no heal. Only its `branch.toml` has both.
- **Fix:** Such a failure is that of each written branch that was yet to be forked (`retry/unforked.rs`). The aimed faults last no longer than in the branch that first undoes them, and the trials take turns with those branches as they are written. The trunk's plan is run alone only if a sweep runs it so. That also mends a false `fixed`, where a branch's own fault still failed. The folder's name is not used, since repeats and searches change it.
- **Not mended:** Faults that a sweep would have drawn after the fork are not tried.
- **Attempt that failed:** a0663c46 took the faults that were yet to come from `branch.toml`, and was undone. A plan counted as tried as written while `Target::new` dropped its later faults, and a failed set-up was retried with drawn faults that had never come. It also missed shrunk runs, and trunks with a fault later than the heal.
- **Test:** In the simulated search, `origins::a_failure_before_the_fork_is_that_of_each_branch` and `origins::a_branchs_own_fault_comes_though_the_trunk_failed_before_the_fork`. Both fail without the fix. The tester's script passes too.

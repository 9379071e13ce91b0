# `retry` of a failure before the fork never heals

- **Found by:** A model that tested the fixes to `retry`. 9b1f49ad has it too.
- **How it shows:** The trunk cuts a server off, each branch heals it, and the driver gives up before the fork. With more patience every branch passes, but `retry` says `still_fails`.
- **Cause:** A trunk that ends before its fork never hears of a branch's faults, so the folder's `episode.json` has the cut with no heal. Only its `branch.toml` has both.
- **Before the fix:** a0663c46 had `retry` take the faults that were yet to come from that file, and was undone with its test. A tester that was a model showed two worse bugs in it. `retry` said `fixed` though the branch's later fault still failed, since a plan counted as tried as written while `Target::new` dropped that fault. And a failed set-up was retried with drawn faults that had never come. It also missed shrunk runs, and trunks with a fault later than the heal.
- **Second attempt:** 5b08cdc3 had the aimed faults last no longer than in the branch that first undoes them, and ran the branches in place of the trunk's own plan. That was undone too, since it gave false `fixed`s: of [a new failure](retry-ignores-a-new-failure-of-the-retried-branch.md), [a bug that has moved](retry-aims-only-the-mildest-branch.md), [a late branch of many](retry-tries-only-the-first-branches.md) and [a search's finding](retry-heals-what-a-search-never-does.md). Taking the latest undoing was only reasoned about. It would leave the last of those, since a search or a sweep never undoes the fault, and a false `still_fails` is the lesser evil.
- **Kept of it:** The written branches of such a failure are tried by turns beside the trunk's plan, which can only withhold `fixed`. `origins::a_branchs_own_fault_comes_though_the_trunk_failed_before_the_fork` tests that. There are 16 turns, or one for each run, so a file with more branches takes more `--runs`.
- **Fix:** [The whole plan, and one run of the file](../whole-plan.md): aimed faults take their undoings from the failed branch, and from no other.
- **Test:** `retries::a_branch_undoes_its_trunks_faults_and_any_failure_in_it_counts`.

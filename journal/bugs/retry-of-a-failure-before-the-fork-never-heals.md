# `retry` of a failure before the fork never heals

- **Found by:** A model that tested the fixes to `retry`. 9b1f49ad has it too.
- **How it shows:** The trunk cuts a server off, each branch heals it, and the driver gives up before the fork. With more patience every branch passes, but `retry` says `still_fails`.
- **Cause:** A trunk that ends before its fork never hears of a branch's faults, so the folder's `episode.json` has the cut with no heal. Only its `branch.toml` has both.
- **Fix:** None: it is open. a0663c46 had `retry` take the faults that were yet to come from that file, and was undone with its test. A tester that was a model showed two worse bugs in it. `retry` said `fixed` though the branch's later fault still failed, since a plan counted as tried as written while `Target::new` dropped that fault. And a failed set-up was retried with drawn faults that had never come. It also missed shrunk runs, and trunks with a fault later than the heal.
- **Test:** `reproducers/open/retry-of-a-failure-before-the-fork-never-heals.sh`, which is expected to fail.

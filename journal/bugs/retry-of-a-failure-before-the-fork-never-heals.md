# `retry` of a failure before the fork never heals

- **Found by:** A model that tested the fixes to `retry`. 9b1f49ad has it too.
- **How it shows:** The trunk cuts a server off, each branch heals it, and the driver gives up before the fork. With more patience every branch passes, but `retry` says `still_fails`.
- **Cause:** A trunk that ends before its fork never hears of a branch's faults, so the folder's `episode.json` has the cut with no heal. Only its `branch.toml` has both.
- **Fix:** None: it is open, and was found too late for an attempt. `retry` could take the faults that were yet to come from that file.
- **Test:** `reproducers/open/retry-of-a-failure-before-the-fork-never-heals.sh`, which is expected to fail.

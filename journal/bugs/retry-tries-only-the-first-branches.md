# `retry` tried only the first branches

- **Found by:** A tester of the fix for a failure before the fork, a model. That fix brought it.
- **How it showed:** A trunk fills a disk at 10 s, and 40 branches free it at 21 to 60 s. The old driver gives up before the fork. With more patience `run` still fails the last six branches in the same way, but `retry` of one of those says `fixed`, with the default runs. With `--runs 4`, 17 branches are enough. Before, it said `still_fails`, as it did of a whole fix.
- **Cause:** `Times::harsher` in `retry/shifts.rs` takes one origin a turn, and all trials together have 16 turns, or one for each run. The aimed faults last only as long as in the mildest branch.
- **Fix:** That part of 5b08cdc3 was undone, so a fault that the trunk leaves standing stands in the aimed runs.
- **Cost:** [A false `still_fails`](retry-of-a-failure-before-the-fork-never-heals.md) is open again.
- **Test:** `origins::a_mild_branch_does_not_answer_for_the_last_of_many` in the simulated search, which fails without the fix. The tester's script passes too.

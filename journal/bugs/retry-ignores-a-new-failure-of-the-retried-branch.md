# `retry` ignored a new failure of the retried branch

- **Found by:** A tester of the fix for a failure before the fork, a model. That fix brought it.
- **How it showed:** A trunk fills a disk, and two branches free it at 21 s and 35 s. The old driver gives up before the fork. The new one fails the slow branch in a new way, and `run` says so. `retry` of that branch says `fixed`. Before, or with an earlier `fork_at`, it says `fails_otherwise`.
- **Cause:** `unforked::undo` gives the aimed runs the undoing of the mildest branch. The others run only as shifts, and `hear_of_shift` drops all other failures of those.
- **Fix:** That part of 5b08cdc3 was undone, so a fault that the trunk leaves standing stands in the aimed runs.
- **Cost:** [A false `still_fails`](retry-of-a-failure-before-the-fork-never-heals.md) is open again.
- **Test:** The tester's script passes. `origins::a_mild_branch_does_not_answer_for_the_last_of_many` in the simulated search fails if the aimed faults are undone early again.

# `retry` healed what a search never does

- **Found by:** A tester of the fix for a failure before the fork, a model. That fix brought it.
- **How it showed:** A search of a file with no sweep fails before the fork, under a fault that only a written branch undoes. `retry` says `fixed`, as `run` would, but a new search has the same finding.
- **Cause:** `Times::of` leaves the plan of the trunk out unless the file has a sweep, though a search has a default one.
- **Fix:** That part of 5b08cdc3 was undone, so a fault that the trunk leaves standing stands in the aimed runs.
- **Cost:** [A false `still_fails`](retry-of-a-failure-before-the-fork-never-heals.md) is open again.
- **Test:** The tester's script passes. `origins::a_mild_branch_does_not_answer_for_the_last_of_many` in the simulated search fails if the aimed faults are undone early again.

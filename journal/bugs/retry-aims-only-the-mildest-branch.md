# `retry` aimed only the mildest branch

- **Found by:** A tester of the fix for a failure before the fork, a model. That fix brought it.
- **How it showed:** A disk fills during a compaction, and two branches free it after 11 s and 25 s. The new programs compact 2 s later, and wait 15 s in place of 5. `retry` of the slow branch finds the line each time, and says `fixed`. Before, or with an earlier `fork_at`, it says `still_fails`.
- **Cause:** `unforked::undo` takes the shortest undoing for each aimed run and shift. Longer ones run only at their written times.
- **Fix:** That part of 5b08cdc3 was undone, so a fault that the trunk leaves standing stands in the aimed runs.
- **Cost:** [A false `still_fails`](retry-of-a-failure-before-the-fork-never-heals.md) is open again.
- **Test:** The tester's script passes. `origins::a_mild_branch_does_not_answer_for_the_last_of_many` in the simulated search fails if the aimed faults are undone early again.

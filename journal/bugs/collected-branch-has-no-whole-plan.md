# A collected branch that failed before its fork has no whole plan

- **Found by:** A tester of [the whole plan](../whole-plan.md), a model.
- **How it shows:** After `run --detach` and `collect`, `retry` of such a branch gives `no_verdict` for a true fix. 0ff946fc said `fixed`.
- **Cause:** The results are the trunk's, and only the submitting command knew the branch's faults.
- **Fix:** `GET /batches/{id}/episodes/{index}` gives the submitted episode. `collect` asks once for each episode, and only for such a branch.
- **Test:** `retries::a_collected_branch_that_failed_before_its_fork_has_its_whole_plan`.

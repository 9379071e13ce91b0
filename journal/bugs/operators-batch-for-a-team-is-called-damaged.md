# The operator's batch for a team was called damaged

- **Found by:** The tester of the farm and its tools, a model.
- **How it showed:** The team's `collect` of `--batch NAME@TEAM` exited with 3, and said that an upload was missing.
- **Cause:** To name a file gave it to nobody.
- **Fix:** The operator's submission gives its files to the batch's team.
- **Test:** `a_team_collects_a_batch_that_the_operator_submitted_for_it`.

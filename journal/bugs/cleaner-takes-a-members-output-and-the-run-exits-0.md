# A cleaner took a member's output, and the run exited with 0

- **Found by:** A tester of the farm under faults, a model.
- **How it showed:** A quiet member's files were deleted from the agent's folder. The episode passed, and `logs` lacked its lines with no word.
- **Cause:** Only a further write to such a file noticed that it had gone.
- **Fix:** As a part ends, each file must be as long as what was written to it. Otherwise the cluster fails, and a batch runs it again.
- **Test:** `a_cluster_has_no_verdict_if_a_cleaner_has_taken_a_quiet_members_output`.
- **Cost:** Up to five calls of `stat` for each member. Until the cluster ends, its `logs` still lack those lines.

# A live cluster's verdict was lost when the farm stopped

- **Found by:** A tester of 38a5cfa4, a model.
- **How it showed:** A cluster ended while no controller led, its agent was restarted, and it was reported as `cluster-failed`.
- **Cause:** The leader failed every cluster that an agent had left.
- **Fix:** The next agent says whether the left record has a verdict, and that then stands. See [the design](../failures-stand.md).
- **Test:** `a_short_notice_with_no_leader_costs_no_verdict_and_no_files_of_a_cluster_that_has_moved` in `handovers.rs`.

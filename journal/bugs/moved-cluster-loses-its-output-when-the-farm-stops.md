# A cluster that had moved lost its output when the farm stopped

- **Found by:** A tester of 38a5cfa4, a model.
- **How it showed:** After a drain and a stop of the whole farm, the cluster had no output, and its report blamed a restore.
- **Cause:** A left folder counted as the cluster's first placement, and so as misplaced. The folder of a second stay on one host was deleted too.
- **Fix:** Left folders are not compared with placements, and the stay that has the record is kept. See [the design](../failures-stand.md).
- **Test:** `a_short_notice_with_no_leader_costs_no_verdict_and_no_files_of_a_cluster_that_has_moved` in `handovers.rs`.

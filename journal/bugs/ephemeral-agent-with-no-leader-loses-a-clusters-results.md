# An ephemeral agent with no leader lost a cluster's results

- **Found by:** A tester of 38a5cfa4, a model.
- **How it showed:** Agents with `--ephemeral` or a notice of 8 s were stopped with no leader, and the next agents had no `results` to hand in.
- **Cause:** The last call aborted the clusters before the agent's patience ran out, and records were written only if time was left.
- **Fix:** With no link, clusters are ended in order by the deadline, and the records are written last in any case. See [the design](../failures-stand.md).
- **Test:** `a_short_notice_with_no_leader_costs_no_verdict_and_no_files_of_a_cluster_that_has_moved` in `handovers.rs`.

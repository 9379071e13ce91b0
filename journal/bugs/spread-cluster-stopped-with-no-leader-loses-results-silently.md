# A spread cluster that was stopped with no leader lost its `results`, and did not say so

- **Found by:** The tester of audits and handovers, which was a model.
- **How it showed:** With the controller gone, the agent of the second part was stopped first. The collected folder had all output, no `results` and no notice, though the manual promised both output and `results`.
- **Cause:** Only the first part can end a cluster in order. Any other is removed after 5 s, which collects nothing.
- **Fix:** The promise is narrowed. The manual gives the order that keeps `results`, and in any other the report has a notice.
- **Test:** `a_spread_cluster_that_is_stopped_with_no_leader_keeps_the_results_of_each_living_shard`.
- **Cost:** None.

# A spread cluster that was stopped with no leader lost its `results`

- **Found by:** The tester of handovers, which was a model. [The first answer](spread-cluster-stopped-with-no-leader-loses-results-silently.md) only added a notice.
- **How it showed:** With no controller, the `results` were lost unless the agent of the first member was stopped first.
- **Cause:** An agent asked for an orderly end only if it had the cluster's first part. The belief that no other part can ask for one was wrong: any part can request a stop.
- **Fix:** Whichever agent is stopped asks for the end. Nine orders of stopping three agents kept all results, with files of up to 30 MB, in one run each.
- **Later:** If one of the cluster's agents was dead, all `results` were still lost. Each shard of a client's cluster now collects its own as it loses a peer.
- **Test:** `a_spread_cluster_that_is_stopped_with_no_leader_keeps_the_results_of_each_living_shard`.

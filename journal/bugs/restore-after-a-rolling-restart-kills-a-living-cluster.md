# A restore after a rolling restart killed a living cluster

- **Found by:** A tester of the farm's restores, a model.
- **How it showed:** Both agents were restarted in turn, which moved a cluster away and back. 10 s after a lost store was restored, it failed with "its agent started again".
- **Cause:** The backup had the host's earlier agent, so the cluster was noted as unfound. Only a change of hosts took that back.
- **Fix:** So does an agent's word that it holds the part.
- **Test:** `a_restored_farm_keeps_a_cluster_that_has_come_back_to_a_new_agent_of_its_host`.

**Replaced.** A restored farm [no longer looks for clusters](../restores-against-moves.md). With the store lost this one is reported failed, and `farm/tests/restores.rs` requires that.

# A restore kept the old places of a spread cluster

- **Found by:** The tester of the farm's fixes, a model.
- **How it showed:** After a rolling drain had swapped its parts and a lost store was restored, `exec` failed and the cluster's pass was lost.
- **Cause:** The leader looked for a cluster only if a host had it that should not.
- **Fix:** Once all of a spread cluster's hosts have come, a restored farm asks each which part it has. Only a part that is out of its place is believed, so no answer changes a record that is right.
- **Test:** `a_restore_of_a_lost_store_finds_parts_that_have_changed_places` and `a_restored_farm_believes_only_a_part_that_is_out_of_its_place`.
- **Cost:** [A call to each part](restore-mends-only-some-of-several-swapped-clusters.md), in a farm that was ever restored. An order that reaches swapped parts before their answer may be refused.
- **Attempt that failed:** ea5dfa4f believed every part's list of hosts, which [killed forks](leader-change-kills-a-fork-of-a-moved-cluster.md).

**Replaced.** A restored farm [no longer looks for clusters](../restores-against-moves.md). With the store lost this one is reported failed, and `farm/tests/restores.rs` requires that.

# A restore of a lost store killed a cluster that had moved

- **Found by:** The tester of the farm and its tools, a model.
- **How it showed:** A caller's cluster moved after a backup, and the store was lost. The restored farm failed it on its old host, and deleted it on its new one.
- **Cause:** Later places came only from the store.
- **Fix:** For the first 10 s of a term, a restored farm neither fails nor removes a caller's cluster that it has yet to hear. A host that holds one is asked for its hosts, and the farm takes those. A move fences its old parts for good, so a part that answers is of the only living copy.
- **Test:** `a_restored_farm_finds_a_cluster_that_has_moved_since_its_backup_and_fails_one_that_is_nowhere`.
- **Cost:** In such a farm, a cluster that was lost between two leaders is failed up to 10 s later. One whose new host stays away for longer is still lost, as on any silent host.
- **What the first fix missed:** A second tester, a model, showed a cluster that had ended meanwhile, one whose parts had changed places, and hosts that all came late. Agents now say where a part's cluster is unless it is fenced, every holder is asked, and the 10 s stand still while hosts are silent together. Those three were checked with separate processes, and have no test of their own.
- **Status meanwhile:** A cluster that is being looked for read as `starting`. Its status now waits, as `a_cluster_that_a_restored_farm_is_looking_for_has_no_status` shows.

**Replaced.** A restored farm [no longer looks for clusters](../restores-against-moves.md). With the store lost this one is reported failed, and `farm/tests/restores.rs` requires that.

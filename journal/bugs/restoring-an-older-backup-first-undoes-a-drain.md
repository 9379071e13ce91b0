# Restoring an older backup first undid a drain

- **Found by:** A tester of the operator's tools, a model.
- **How it showed:** A lost store is restored from Monday's backup by mistake, and then from Friday's, with no controller in between. A host that was drained on Tuesday got work again.
- **Cause:** A restore kept the hosts of any state that follows its backup. The first restore's epoch does, though its records are Monday's.
- **Fix:** The state knows which entry of the log last changed each host's and each cluster's record, in any epoch, and a restore keeps the later of two.
- **Test:** `hosts_and_clusters_are_as_the_latest_backup_has_them_in_whatever_order_backups_are_restored`.

# A removed cluster came back with its backup's mark

- **Found by:** A model, as the case that [the fix for backups before an upgrade](removed-cluster-comes-back-from-a-backup-before-an-upgrade.md) left.
- **How it showed:** On 82a61bc: a backup, `lockstep rm`, and an upgrade. When etcd was restored and `v1/` with it, the cluster was listed again.
- **Cause:** With its own mark a backup looks like a store that the earlier release has gone on from. It had all of the log's work and more, so it counted as the side that had changed.
- **Fix:** Having more counts only if the store's mark is higher, or its last commit is no earlier than the one that the log began from. No earlier backup has either. Otherwise there are two histories, and nothing is lost whichever it is.
- **Test:** `a_store_with_its_own_mark_and_more_work_replaces_a_log_only_if_it_is_no_earlier_backup`. The script that it replaces passed too, once it no longer spent all its patience on one request to a farm that has no leader.
- **Cost:** An upgrade that was undone from an older backup, with `log/` left in place against the manual, can need a person.
- **Rejected:** Letting the lower term lose, which would drop what the earlier release took on an older backup. The two cannot be told apart, and that had been taken to mean that nothing could be done.

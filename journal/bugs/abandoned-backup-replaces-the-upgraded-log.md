# A backup of a history that was given up replaced an upgrade's log

- **Found by:** The tester of operations, a model. With equal marks it was a regression of [ordering backups by term](removed-cluster-comes-back-from-a-backup-before-an-upgrade.md).
- **How it showed:** On 82a61bc the farm went back to Monday's backup, ran a batch, and was upgraded. Tuesday's etcd was then restored under the log, and that batch was gone.
- **Cause:** A higher mark, term or commit counted as proof that a store descends from the one that the log began with. After a restore, both histories use the same numbers.
- **Fix:** Such a backup replaces the log only if each batch and ended cluster that it lacks has no objects left. Otherwise there are two histories.
- **Test:** `a_later_backup_replaces_a_log_only_if_what_it_lacks_was_deleted`.
- **Cost:** A person must choose if the batch had stored nothing yet, or if a backup has put its objects back.
- **With its `v1/mark`:** The backup then looks like an undone upgrade, and at first still won. But the manual undoes one by deleting `log/`, so the same rule now holds there. The test is `a_backup_with_its_own_mark_replaces_a_log_only_if_what_it_lacks_was_deleted`. An undone upgrade that left its log can need a person.
- **Since then:** Batches were compared only by name, [which is mended](abandoned-backup-replaces-a-batch-of-the-same-name.md).

# A second upgrade dropped the verdicts of a running batch

**Found by** the third tester of the controller's record, a model.

**How it showed.** After an undone upgrade, 82a61bc gave verdicts for a batch from before. The next upgrade restored the log over them.

**Cause.** Only the mark's count and the dates of a batch's beginning and end showed use, and an old backup sets the count back.

**Fix.** [Contents are compared](idle-old-controller-discards-the-log.md). A store that differs from the log's beginning catches up only if the objects' mark shows that no earlier release has led since, or the log has each of its records. That holds with no label too.

**Test.** `work_on_both_sides_of_an_undone_upgrade_makes_two_histories`, `a_backup_from_long_before_an_upgrade_catches_up`.

**Cost.** A drain is not counted as work, and the deletion of a whole batch may be undone if the restored mark is old. If a backup and its mark are restored, and a batch that it has was changed before the upgrade, nothing tells it from a store that has gone on: a person must choose, where it used to catch up.

**What failed.** Taking the date of the last sweep as proof of a later leader. 82a61bc writes it only when it deletes.

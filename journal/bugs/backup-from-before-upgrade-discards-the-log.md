# Restoring a backup from before the upgrade discarded the log

**Found by** the second tester of the operator's tools, a model.

**How it showed.** After the manual's steps, every batch since the backup was gone, and the intact log was trimmed.

**Cause.** A mark with no format was taken for proof that the earlier release had led since. The backup's own mark has none either.

**Fix.** The log's label has the date and the mark's count at which it began. The log is stale only if the count is past that, or the store has a batch or an ended cluster from later.

**Test.** `a_backup_from_before_an_upgrade_catches_up`. `what_an_earlier_release_stored_after_an_undone_upgrade_is_kept` gave the used and the unused store the same mark, and now has a case for each sign of use.

**Cost.** If the earlier release went on from an old backup and its mark, and neither began nor ended a batch nor ended a cluster, the log replaces what it did.

**Rejected.** The date of the mark's object, which a copy to S3 renews. The count alone, which an old backup sets back.

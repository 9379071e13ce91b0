# One stored date that was ahead made a restore discard the log

**Found by** a tester of the operator's tools, a model.

**How it showed.** 82a61bc had once dated a batch a day ahead. A backup from before the upgrade was restored, and the batches from after it were gone.

**Cause.** A date in the store that was later than the log's beginning counted as proof that the earlier release had gone on from it.

**Fix.** Only contents and the mark's count decide.

**Test.** `no_date_in_a_backup_from_before_an_upgrade_discards_the_log`. One case of `what_an_earlier_release_stored_after_an_undone_upgrade_is_kept` asked for the date to decide, and is replaced by `work_on_an_older_backup_that_only_a_date_vouches_for_is_kept_for_a_person_to_choose`, with the same stores.

**Cost.** If an upgrade is undone from an older backup, `log/` is kept, and the earlier release takes work before its count has passed the log's, a person must choose at the next upgrade.

**Rejected.** Going by the dates only of batches that the log lacks. A backup can have one that was deleted before the upgrade.

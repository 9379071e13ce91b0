# An idle controller of the earlier release had the log discarded

**Found by** the third tester of the controller's record, a model.

**How it showed.** 82a61bc led for two seconds on a backup from before the upgrade. The next leader began the log again, and every batch since the upgrade was gone.

**Cause.** A raised mark was taken for work, but 82a61bc raises it at each start.

**Fix.** The log's label has a digest of the keys that it began from, but for the mark, the sweep's date and the hosts. A store with the same digest catches up. The log is begun again only if it still has that digest itself. If both have changed, no controller leads.

**Test.** `an_earlier_release_that_took_no_work_leaves_the_log_in_force`. `what_an_earlier_release_stored_after_an_undone_upgrade_is_kept` expected a commit of the undone upgrade to be dropped. Its upgrade now takes no work, and the other case is `work_on_both_sides_of_an_undone_upgrade_makes_two_histories`.

**Cost.** Two fields in the label, and one more read of the store when a log begins, not measured. A person must choose if the backup lacks work from before the upgrade and 82a61bc has led on it, even idly.

**Rejected.** The digest alone: an older backup differs too, and must catch up.

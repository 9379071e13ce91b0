# A late log replaced what a backup from before the upgrade had accepted

**Found by** the third tester of the controller's record, a model.

**How it showed.** The backup was restored while `log/` was away. The farm accepted a batch, which vanished when the log came.

**Cause.** An upgrade noted no gap, and used the numbers of the first upgrade's log again.

**Fix.** Every upgrade that finds no snapshot begins past a gap, as any store without its log does.

**Test.** `a_backup_from_before_an_upgrade_notices_a_log_that_comes_late`. `a_store_of_an_earlier_format_keeps_its_own_contents_and_terms` expected term 71 after 70, and now any later one.

**Cost.** An upgraded farm's terms go on from the date in microseconds. Its leader lists the log once more for each snapshot, and each second until it first takes work. Not measured.

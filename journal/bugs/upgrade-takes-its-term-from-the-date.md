# An upgraded store's terms went on from the date alone

**Found by** a model that checked two tests of upgrades, which another had changed.

**How it showed.** `a_store_of_an_earlier_format_keeps_its_own_contents_and_terms` had asked for term 71 after 70, and now for any above 70. Any date passes that, and the store's own term was no longer used.
Only a controller whose date is within moments of 1970 could have reused a term.

**Fix.** The first term is past both the date and the store's.

**Test.** That test now also upgrades a store whose term is past the date. The other, `what_an_earlier_release_stored_after_an_undone_upgrade_is_kept`, had dropped the work on the log's side, which now makes two histories by design.
One of its two cases had then no test at all, and `work_on_both_sides_of_an_undone_upgrade_makes_two_histories` has it now.

**Cost.** None.

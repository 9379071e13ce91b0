# An upgrade on a nearly full object disk locked out both versions

**Found by** a tester of the operator's tools, a model.

**How it showed.** With 60 KiB free the store got the new format, no term could store its first snapshot, and nothing could be read.

**Cause.** The check before an upgrade wrote only five bytes.

**Fix.** It makes the log's whole reserve, sized by the store, or removes what it has made. A controller that cannot leaves the store alone, and answers reads.

**Test.** `an_upgrade_with_no_room_for_a_log_shows_results_and_leaves_the_store_as_it_was`.

**Cost.** Such a farm needs room, or the earlier release, to go on. A backup of the new format that is restored with no log onto such a disk is not covered.

# A run whose host file went or was swapped was called replayable

**Found by** the tester of kept trunks and searches, a model.

**How it showed.** A file that was read was removed, or its folder was swapped by two renames, in mid-run. The report had no `not_replayable`, and the replay differed with no cause.

**Cause.** A used path that was gone was skipped. A file that came with a renamed folder has old times, so it passed for unchanged, and its digest was recorded.

**Fix.** One table in `host_files.rs` holds each path's first look, with the inode that the guest's kernel itself saw. A used file that is gone or has another inode bars the replay. Requests for digests are no longer dropped from a full queue.

**Test.** `host_files::a_file_that_was_read_and_then_goes_or_is_swapped_bars_the_replay`.

**Cost.** Reinstalling a package in mid-run bars the replay even if its bytes are the same. `BaseSeen` has one more number.

**What failed, or was rejected.** Having the agent look at each path when it hears of it leaves a window of a whole turn. Judging folders by their times would bar a run for any unrelated install. Folders' inodes are not compared, since an overlay may renumber them.

# A store that lost its last second was served

**Found by** a model that tested the store, restores and backups. The batch that was confirmed last was unknown.

**Cause.** Notes and agents learnt of a commit by timers, after its reply.

**Fix.** The leader flushes its note before it confirms a commit. A note is changed in place where only its first sector differs.

**Test.** `a_commit_is_not_confirmed_before_it_is_witnessed`, and `a_controller_that_knows_of_its_last_commit_halts_the_others_and_a_backup_says_so`.

**Cost and limits.** One more flush for each copy of the note in every commit that changes something. It was not timed. A note that cannot be written holds nothing up, and one that is lost with the store helps nobody.

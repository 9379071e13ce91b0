# A stray file in the log kept every controller from leading

**Found by** a check of the new log, by a model.

**How it showed.** By reading, and then in a test: a file named `snapshot-999` was taken for the newest snapshot.

**Cause.** Names were matched loosely, and any snapshot counted.

**Fix.** Names must be exact. A snapshot's own entry now stays as long as it does, so one that has none and fails its seal is not the log's.

**Test.** `files_that_only_look_like_the_logs_stop_nobody` and `a_damaged_last_snapshot_is_not_taken_for_a_stray`.

**Cost.** One more small object. A stray with an entry's exact name still looks like lost entries.

**What failed, or was rejected.** Ignoring every damaged snapshot would silently lose commits when the last one rots.

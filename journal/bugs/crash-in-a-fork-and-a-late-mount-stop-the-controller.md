# A crash in a fork, and then a late mount, stop the controller

**Found by** a tester of [the fix for backups within a fork](backup-during-a-fork-deletes-its-copies-results.md), a model. It was a regression of that fix.

- **It shows** if a controller dies in a fork, and starts again with its objects' folder bare. No term loaded until the folder was back.
- **Cause:** A new leader looked for the copies' endings as it loaded, and an error there ended the term.
- **Fix:** Those copies are stranded anyway. They stay so until the leader has been able to look, and are then all kept or all removed.
- **Test:** the late mounts in `a_copy_of_the_store_from_within_a_fork_keeps_its_copies_only_if_one_has_ended`. The tester's script passes too. **Cost:** none.

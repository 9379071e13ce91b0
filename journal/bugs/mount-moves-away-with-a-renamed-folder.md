# A mount moved away with a renamed folder

- **Found by:** A tester of the fixes to verdicts, a model.
- **How it showed:** A job moved a folder aside, and a waiting service's mount in it went along, so that ran with the default configuration. 9b1f49ad does the same. Docker was not run.
- **Cause:** A start did not ask where its mounts were.
- **Fix:** Each start makes a mount again that has moved.
- **Test:** `a_mount_that_has_moved_is_made_again_at_each_start`.
- **Cost:** None.

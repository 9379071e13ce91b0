# A restore that was given up left its twins

- **Found by:** The tester of the fixes to the farm, a model.
- **How it showed:** A restore was killed and ended with `--as-it-is`. Its [twins](deletion-that-is-held-up-outlasts-a-restore.md) outlasted `cancel --delete`.
- **Cause:** Only whole sets of twins count, and only a whole restore deleted others.
- **Fix:** `--as-it-is` deletes those of the restore that it takes over.
- **Test:** `a_restore_that_is_given_up_leaves_no_twins`.

# A restore of a backup that lacked results exited with 0

- **Found by:** A tester, a model.
- **How it showed:** `backup` had exited with 3, and a trial restore approved that backup.
- **Cause:** A restore checked only the objects that the backup lists.
- **Fix:** It checks the backup against its state, as `backup` does, before it stops the farm. If anything is lacking, it names what the restored store lacks too. That reads each result's record once more.
- **Test:** `a_restore_names_what_its_backup_lacked_unless_the_store_has_that`.

# A backup beneath a replaced whole disk took results

- **Found by:** A tester of [the fix for a backup beneath a late mount](backup-under-a-late-mount-takes-results.md), which was a model.
- **How it showed:** The same steps, with whole file systems in place of bound folders, still hid a confirmed batch.
- **Cause:** Both disks have the origin `/`, so the replacement was no move.
- **Wrong guess:** That the first script's bind mounts stood for disks.
- **Fix:** A term that finds no last mark has been restored whole, and that counts as an arrival too.
- **Test:** `a_backup_that_filled_a_new_disk_is_an_old_copy_beneath_it`.
- **Cost:** As for the first fix.

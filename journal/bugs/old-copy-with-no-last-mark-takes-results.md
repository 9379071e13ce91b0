# An old copy of the objects from before an upgrade took results

- **Found by:** A lead from [the fix for later copies](stale-copy-under-a-late-mount-takes-results.md). A model showed it with 82a61bc and real mounts.
- **How it showed:** Under 82a61bc the objects were copied to a disk that was mounted over them. After the upgrade the mount was late, and a batch was confirmed in the old copy.
- **Cause:** That copy has an outdated `v1/mark` and no last mark, just as a backup has that is restored to a new disk.
- **Fix:** The store's mark notes the date at which the farm came to its mount. A restore makes or moves files, and so gives the folder or `v1/mark` a later time of change. If neither has one, the folder is refused, and `touch v1/mark` lets it in.
- **Test:** `a_folder_with_no_last_mark_is_an_old_copy_unless_it_was_put_there_after_the_farm_left`, which edits the remembered mount and date. With real mounts the old copy was refused, and a restored backup was taken.
- **Cost:** One field in the mark, which an earlier build drops and the next leader sets again. A backup's own disk that is mounted in place of the objects may need that `touch`.
- **Limits:** An old copy is still taken if its folder was changed since, as by `chown`, or at the very first start after the upgrade, when no mount is known.
- **Since then:** [A wrong date broke that](wrong-date-makes-a-restored-backup-an-old-copy.md), so the date and its test are gone, and what was rejected here is the rule.
- **Rejected:** Refusing every outdated mark of 82a61bc on another mount, which would stop the manual's restore to a new disk.

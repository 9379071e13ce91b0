# A backup beneath a late mount took results

- **Found by:** A tester of the store's recent fixes, which was a model. It was a regression of [the fix that dropped dates](wrong-date-makes-a-restored-backup-an-old-copy.md), and 82a61bc has it too.
- **How it showed:** A backup was copied to the bare mount point, and again once the new disk was mounted. At a later start the mount was late. A batch was confirmed in the copy beneath it, and then hidden.
- **Cause:** Any outdated mark with no last mark passed for a restore.
- **Fix:** The store keeps the mark's count from when the objects came to their mount. A copy with a lower count is refused on another mount.
- **Test:** `a_folder_with_no_last_mark_is_a_restored_backup_unless_it_is_of_an_earlier_release_or_mount`.
- **Cost:** Such a backup, restored to yet another mount, needs its `v1/mark` emptied. The store's mark has one more optional field.
- **Left:** A later backup that somebody puts beneath the mount is just what a restore to the bare folder looks like. Refusing every backup on another mount would stop the manual's plain restore after a lost disk.

# A wrong date made a restored backup an old copy

- **Found by:** The tester of the recent fixes of the store, a model. It was a regression of 9ce9e878, [the fix for an old copy with no last mark](old-copy-with-no-last-mark-takes-results.md). Its script was lost, so the bug was shown again from its name and the code, in a unit test.
- **How it showed:** A controller's date was ahead when the farm came to its mount. A backup that was later restored to another mount was refused as an old copy, and the `touch` that the error named did not let it in. With a date that was behind, an old copy was taken.
- **Cause:** The mark's `arrived_at_ms` was compared with the files' times of change.
- **Fix:** No date counts. An outdated mark with no last mark is a backup if this release wrote it, since its folders all have one. If 82a61bc wrote it, it is refused on another mount. Emptying `v1/mark` lets in any refused folder.
- **Test:** `a_folder_with_no_last_mark_is_a_restored_backup_unless_it_is_of_an_earlier_release_or_mount`, which replaces the test that moved the date.
  A model that did not write it found its first form less strict, and so [a regression](backup-under-a-late-mount-takes-results.md). That case is back.
- **Cost:** A backup of 82a61bc's objects that is restored to another mount, under a store from after the upgrade, needs that one step. Strays from before an emptied mark are never swept.
- **Rejected:** Comparing the mark's own two times, which `chown` fools, and `cp -r` too.

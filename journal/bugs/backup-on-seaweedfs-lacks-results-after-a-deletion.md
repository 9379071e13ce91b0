# A backup on SeaweedFS lacked results after a deletion

- **Found by:** A tester, a model.
- **How it showed:** Within ten seconds of `cancel --delete`, a backup left out most results of other batches, called them missing, and exited with 3.
- **Cause:** SeaweedFS ends a listing early while deleted results' folders are still there, and says that it is whole. The backup copied what one listing named.
- **Fix:** Whatever the state names and the copy lacks is asked for by its own name or folder, and copied. Only what is still missing then counts as lacking. A sound backup makes no more requests than before.
- **Elsewhere:** A restore lists only a folder, to count its room. The sweeper and the deletion of twins may miss an object until their next turn.
- **Test:** `a_backup_has_what_its_stores_listing_leaves_out`.

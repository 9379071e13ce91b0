# A backup says nothing of missing results

**Found by** the tester of the new store, a model, on e4bbbaf0.

- **It shows** when objects have gone from the store before the backup, as by a lifecycle rule. With every upload and chunk of verdicts deleted, `backup` exited with 0. A rotation would then replace the last whole backup.
- **Cause:** It copies what a listing has, and never compares that with what the state names.
- **Why it is open:** That needs a walk through every chunk of verdicts and every search, which must tell a loss from a deletion during the backup. None was tried.
- **Test:** `reproducers/open/backup-says-nothing-of-missing-results.sh`.

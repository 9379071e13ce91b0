# A backup says nothing of missing results

**Found by** the tester of the new store, a model, on e4bbbaf0.

- **It showed** when objects had gone from the store before the backup, as by a lifecycle rule. With every upload and chunk of verdicts deleted, `backup` exited with 0. A rotation would then replace the last whole backup.
- **Cause:** It copied what a listing had, and never compared that with what the state names.
- **Fix:** The finished backup is checked against its own state: submissions, uploads, chunks, each verdict's results, searches and their findings, and callers' clusters.
  We had thought it hard to tell a loss from a deletion during the backup. But the backup's state already leaves out what was deleted meanwhile, and nothing changes the copy, so there is no race.
- **Cost:** Each ending is read twice more from the backup, with two listings. Comparing names alone would be free, but only an ending says whether its output is in it or beside it.
- **Left out:** Recordings, and the runs of a search that goes on, since the farm makes those again.
- **With it:** A backup could be put inside its own store, where the next one copied it and one loss took both. That is refused.
- **Tests:** `backups.rs`.

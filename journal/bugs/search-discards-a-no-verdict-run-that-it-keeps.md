# A search discarded a run with no verdict that it meant to keep

- **Found by:** The model that had `backup` [check such runs](backup-misses-a-searchs-lost-no-verdict-run.md). Two of eight backups of a healthy store then failed.
- **How it showed:** A search names a kind of branch with no verdict, and its `no-verdict` folder is missing, with no word. The run was a trunk that ended before its fork.
- **Cause:** From reading: such a trunk withholds its output until the search wants it, and stayed among its job's replicas meanwhile. The job discards those once it needs them no more.
- **Fix:** It leaves the replicas as the search hears of it. A wanted run that is discarded all the same, as when its host is lost, is no longer listed as kept.
- **Test:** `reproducers/mended/backup-misses-a-searchs-lost-no-verdict-run.sh` first backs up the healthy store. That shows this bug only by chance.

# A restore brought back a drain's spent deadline, and failed a cluster

- **Found by:** A tester of the farm's restores, a model.
- **How it showed:** A drain was undone after a backup, and a cluster moved to that host. Once the lost store was restored, the cluster failed at once, beside an empty host.
- **Cause:** The backup had the drain, with no time left.
- **Fix:** An operator's drain that is known only from the backup goes on with no deadline. One that the store still has keeps its own.
- **Test:** `a_restore_of_a_lost_store_brings_back_no_deadline_of_a_drain`.
- **Cost:** A deadline that still held has to be given again.

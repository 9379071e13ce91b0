# A deleted batch's checkpoints stayed for a week

- **Found by:** A model that read the manual's promises.
- **How it showed:** The manual said so. A checkpoint has all of its run's memory, with any secrets.
- **Cause:** The catalog did not know a checkpoint's batch.
- **Fix:** An agent names the run as it offers a checkpoint, and the leader ties that to the batch. It drops those whose batch has gone, once a second. Checkpoints of 38a5cfa4 have no tie, and expire.
- **Test:** `a_batchs_checkpoints_are_deleted_with_it_and_no_others`.

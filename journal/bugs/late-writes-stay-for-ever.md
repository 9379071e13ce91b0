# Writes that landed after their batch was deleted stayed for ever

**Found by** the review of the code, a model.

**How it showed.** By reading: a chunk or a snapshot that S3 lands late has no key.

**Cause.** The sweep for strays looked only at results.

**Fix.** It also deletes batches' folders that no key names. It runs at set dates, since each new leader used to wait a whole day first; that has no test.

**Test.** `a_late_write_to_a_deleted_batchs_folder_is_a_stray`.

**Cost.** One more listing a day.

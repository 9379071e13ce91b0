# An empty etcd and a late mount together forgot the farm

**Found by** the tester of the operator's tools, a model.

**How it showed.** The farm listed no batches for good, though its whole log was back.

**Cause.** A new log was begun, and nothing looked for another again.

**Fix.** A log that is begun again leaves out 2^36 numbers, and the head notes that gap, or that the store was empty. The leader looks there each second, and before the first batch or cluster. If commits turn up, the store is restored from them. If it has taken work meanwhile, no controller leads and neither history is changed.

**Test.** `an_old_or_empty_store_is_restored_from_a_log_that_comes_late` and `work_that_was_taken_without_the_log_is_never_overwritten`.

**Cost.** A listing each second until a new farm has work. While the log is away the farm answers from etcd as it is.

**What failed, or was rejected.** Refusing to lead without the log would stop a farm whose objects are really lost. Merging two histories was not tried.

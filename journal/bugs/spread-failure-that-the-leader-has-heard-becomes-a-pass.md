# A spread failure that the leader had heard became a pass

- **Found by:** A tester of 38a5cfa4, a model.
- **How it showed:** The failing member's host handed in its verdict, the other host died in its upload, and the next attempt passed.
- **Cause:** The loss of any shard replaced the joined record's outcome.
- **Fix:** Any shard's failure is the cluster's, unless another shard finds that its members' files were altered. See [the design](../failures-stand.md).
- **Test:** `one_shards_failure_outlives_another_shard_unless_that_ones_files_were_altered` in `placing/tests/failures.rs`.

# A stream of verdicts ended while its batch still read as running

- **Found by:** The outside check, minutes after [reads stopped waiting for the store](../a-leaders-cost-for-each-verdict.md). It was never released.
- **How it showed:** `retry` of a mended bug exited with 3, "it was cancelled or is still running", in 7 runs of 7 on a real store.
- **Cause:** The stream ended when the batch ended in memory. That had always told of something uncommitted, and the wait of the next read had hidden it.
- **Fix:** The stream waits for the store before it ends.
- **Test:** `a_batch_reads_as_the_store_has_it_before_and_after_each_commit`.

# A Go failure was named by a later pass's log line

- **Found by:** A tester of `retry`, `shrink`, `why` and `failures`, which was a model.
- **How it showed:** Two bugs were one group, "the cluster is healthy".
- **Cause:** A second round wrote over the note of the first.
- **Fix:** Each run of a test has its own note. [The design](../sets-of-failures.md) has what was rejected.
- **Test:** `last_words::tests::each_run_of_a_go_test_keeps_its_own_words`.

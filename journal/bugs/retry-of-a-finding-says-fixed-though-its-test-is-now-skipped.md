# `retry` said `fixed` though the failed test was now skipped

- **Found by:** A tester, which was a model.
- **How it showed:** A change broke the test's connection, so it skipped itself, and `retry` of a search's finding
  exited with 0.
- **Cause:** Only a fork of `--each` pinned its test. For a whole suite, exit code 0 was a pass.
- **Fix:** A search's runs note how each listed test ended. A run in which the failed test did not pass has no verdict.
  See [the design](../tests-by-their-runners.md).
- **Test:** `runners::a_whole_suite_is_fixed_only_if_the_test_that_failed_now_passes`.

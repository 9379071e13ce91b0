# JUnit lost a failed Go test behind 64 MiB of logs

- **Found by:** A tester, which was a model.
- **How it showed:** JUnit listed only tests that had passed, and the cause named none.
- **Cause:** Only the last 64 MiB of the output were read, and only the first 64 MiB of a JUnit file.
- **Fix:** Both are read whole, as streams. A single text of over 64 MiB in a file ends the reading, with a case that
  says so. See [the design](../tests-by-their-runners.md).
- **Test:** `runners::a_failed_test_is_reported_before_any_amount_of_output`, and
  `a_failure_counts_behind_any_amount_of_text_and_a_piece_that_is_too_large_is_named`.

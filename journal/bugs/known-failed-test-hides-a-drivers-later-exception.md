# A known failed test hid a driver's later exception

- **Found by:** A tester of `retry`, `shrink`, `why` and `failures`, which was a model.
- **How it showed:** `failures --against` found nothing new.
- **Cause:** With a JUnit file the output was not read, and a line of carets passed for a runner's totals.
- **Fix:** Both are read, and an exception that is no part of a report counts. [The design](../sets-of-failures.md) has what was rejected.
- **Test:** `last_words::tests::an_exception_after_a_runners_report_counts_whatever_goes_with_it`.

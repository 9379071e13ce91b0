# `retry` missed a regression behind a flaky test

- **Found by:** A tester of `retry`, `shrink`, `why` and `failures`, which was a model.
- **How it showed:** It said `fixed` though a test failed that never had.
- **Cause:** It read one failure of each run.
- **Fix:** Every failure counts on both sides, and the sets are compared. [The design](../evidence-for-a-fix.md) has what was rejected.
- **Test:** `planted::a_regression_shows_behind_a_flaky_test`.

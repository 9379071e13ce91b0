# A whole suite of expected failures counted as skipped

- **Found by:** A tester, which was a model.
- **How it showed:** Without `--each`, a suite of `xfail` tests exited with 1. No release had this.
- **Cause:** pytest's JUnit file counts an expected failure among the skips.
- **Fix:** A suite with one has run. See [the design](../tests-by-their-runners.md).
- **Test:** `runners::a_whole_suite_of_expected_failures_has_run`.

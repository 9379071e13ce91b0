# `why` examined a muted test, and not the finding

- **Found by:** A tester of `retry`, `shrink`, `why` and `failures`, which was a model.
- **How it showed:** Its answer was about the first failed test of the run.
- **Cause:** It took the first failure of the report.
- **Fix:** It takes that of the folder's `finding.json`, or for an id that of its search. [The design](../sets-of-failures.md) has what was rejected.
- **Test:** `findings::why_and_retry_go_by_the_finding_whatever_is_muted`.

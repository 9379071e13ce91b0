# `why` examined a muted test, and not the finding

- **Found by:** A tester of `retry`, `shrink`, `why` and `failures`, which was a model.
- **How it showed:** Its answer was about the first failed test of the run.
- **Cause:** It took the first failure of the report.
- **Fix:** It takes that of the folder's `finding.json`, or for an id that of its search. [The design](../sets-of-failures.md) has what was rejected.
- **Test:** `findings::why_and_retry_go_by_the_finding_whatever_is_muted`.
- **That fix was half of it:** `why` examined the finding, but still printed the name of the run's first failure. It now prints the one that it examined. For a run that is no finding, `why` and `shrink` take the first failure that the episode does not mute. The test is `findings::why_names_the_failure_that_it_examines_and_passes_over_a_muted_one`.

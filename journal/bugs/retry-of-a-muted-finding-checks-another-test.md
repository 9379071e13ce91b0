# `retry` of a muted finding checked another test

- **Found by:** A tester of `retry`, `shrink`, `why` and `failures`, which was a model.
- **How it showed:** It said `fixed`, while the finding's test failed in half of all runs.
- **Cause:** The finding was named only by its place in a list, from which muted ones were then taken.
- **Fix:** The request names the failure. With none named, all unmuted failures of the run must be gone. [The design](../evidence-for-a-fix.md) has what was rejected.
- **Test:** `planted::the_fix_of_another_test_of_its_run_is_no_fix`, and `findings::why_and_retry_go_by_the_finding_whatever_is_muted`.
- **Cost:** To confirm the fix of one of several failures of a plain run, mute the others.

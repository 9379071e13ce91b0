# A Go test's own failure was lost behind its subtest's

- **Found by:** A tester of `retry`, `shrink`, `why` and `failures`, which was a model.
- **How it showed:** A new bug was listed as the old one.
- **Cause:** Every parent of a failed subtest was dropped.
- **Fix:** A parent that has said something is a cause, and any failed parent is a failed case. [The design](../sets-of-failures.md) has what was rejected.
- **Test:** `last_words::tests::each_run_of_a_go_test_keeps_its_own_words`.
- **Cost:** A parent that only logs makes a group too.

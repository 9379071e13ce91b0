# Two pytest tests of one name were one failure

- **Found by:** A tester of `retry`, `shrink`, `why` and `failures`, which was a model.
- **How it showed:** The first was in no group and no JUnit case.
- **Cause:** Reports were kept by name.
- **Fix:** Each report is a failure, and gets its file from pytest's closing list. [The design](../sets-of-failures.md) has what was rejected.
- **Test:** `python/tests/test_runners.py`.

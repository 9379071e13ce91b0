# JUnit left out Go tests that failed

- **Found by:** A tester of `retry`, `shrink`, `why` and `failures`, which was a model.
- **How it showed:** After output with no newline, a time-out or `log.Fatal`, only passes were listed.
- **Cause:** A result had to begin its line, and a test with none had no case.
- **Fix:** Each test that began is a case, and passes only if its runner says so. [The design](../sets-of-failures.md) has what was rejected.
- **Test:** `python/tests/test_runners.py`.

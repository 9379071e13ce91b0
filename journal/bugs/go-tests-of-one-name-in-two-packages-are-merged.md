# Go tests of one name in two packages were one failure

- **Found by:** A tester of `retry`, `shrink`, `why` and `failures`, which was a model.
- **How it showed:** One of the two was lost.
- **Cause:** Tests were kept by name.
- **Fix:** Each has its package as its `suite`. [The design](../sets-of-failures.md) has what was rejected.
- **Test:** `python/tests/test_runners.py`.

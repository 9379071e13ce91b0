# A report that a `tearDown` gets hides a crash

- **Found by:** A tester of the fixes to verdicts, a model.
- **How it showed:** A false pass. A member crashes in the body of a `TestCase`, `tearDown` prints `cluster.status()`, and the test passes. The same in a fixture fails it. 9b1f49ad does the same.
- **Cause:** `is_listening` stays true through `tearDown`, and `Watch.tell` does not look at `failed_in_body`.
- **Fix:** See [the rule](../excusing-a-cluster.md).
- **Test:** `python/tests/test_excuses.py`.

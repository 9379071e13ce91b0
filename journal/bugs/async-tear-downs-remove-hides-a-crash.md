# A `remove()` in `asyncTearDown` hid a crash

- **Found by:** A tester of the fixes to verdicts, a model.
- **How it showed:** A false pass. A member exits with 1 in the body of an `IsolatedAsyncioTestCase`, and the test passes. 9b1f49ad does the same.
- **Cause:** `asyncTearDown` runs before `tearDown`, which alone was wrapped.
- **Fix:** The plugin wraps `_callTearDown`, which calls both.
- **Test:** `test_a_tear_down_runs_as_written_on_the_cluster_that_the_body_left`.
- **Cost:** None.

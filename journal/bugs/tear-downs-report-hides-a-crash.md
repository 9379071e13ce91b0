# A report that a `tearDown` gets hides a crash

- **Found by:** A tester of the fixes to verdicts, a model.
- **How it shows:** A false pass. A member crashes in the body of a `TestCase`, `tearDown` prints `cluster.status()`, and the test passes. The same in a fixture fails it. 9b1f49ad does the same.
- **Cause:** `is_listening` stays true through `tearDown`, and `Watch.tell` does not look at `failed_in_body`.
- **Fix:** None yet, and no code was tried. The plugin should stop listening as the method ends.
- **Test:** `reproducers/open/tear-downs-report-hides-a-crash.sh`.

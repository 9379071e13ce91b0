# A crash loop among frequent faults passes

- **Found by:** A tester of the rules for signals, crash loops and pytest, a model.
- **How it showed:** A false pass. A server always exits after 12 s, and another service is relaunched every 10 s until the verdict. 0ff946fc fails it.
- **Cause:** A fault came in each run, so no error counted.
- **Fix:** A run [undoes its faults and waits](../crash-loops.md#what-a-tester-found) for a service that would be looping if every error counted. It stays open under pytest, which never runs a cluster past the test's body. That wait had caused three false failures.
- **Test:** `errors_that_faults_excuse_are_tried_at_the_verdict`, and `reproducers/open/crash-loop-among-frequent-faults-passes.sh` for pytest.

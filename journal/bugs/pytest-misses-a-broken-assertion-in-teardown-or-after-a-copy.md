# pytest missed an assertion that broke in a teardown, or after a copy's report

**Found by** a tester of the fix for [unseen assertions](pytest-passes-over-a-broken-assertion.md), a model.

**How it showed.** A fixture advanced the cluster after its `yield`, an assertion broke, and the test passed. So did one that had read of that assertion in the report of an earlier copy.

**Cause.** The plugin looked only at the end of the test's body, and kept one set of messages for all clusters.

**Fix.** It looks again before it removes the fork. A copy's report speaks for its source only if that had failed by the time of the fork.

**Test.** Two more cases in `python/tests/test_unseen_failures.py`. The tester's script failed before, and passes.

**Cost.** One more request for each test. A test that expects the failure must still read its report in its body, and not in a teardown.

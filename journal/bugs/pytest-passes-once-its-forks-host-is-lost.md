# pytest passed once its fork's host was lost

**Found by** the tester of the clients, a model.

**How it showed.** A fork broke an assertion and then lost its host. The test made no further call, and passed with no warning.

**Cause.** A `cluster-failed` record has no assertions, and the plugin took unknown for clean.

**Fix.** One rule: a test passes only if it removed its fork, got its report, or the fork's record was read, is whole, and has no broken assertion that the test was not told of.
A source that is lost is booted again, where every later test with its mark used to end in an error.

**Test.** `test_a_fork_that_is_lost_fails_its_own_test_and_no_later_one`. **Cost:** a fault of the farm fails such a test, even if its fork was sound.

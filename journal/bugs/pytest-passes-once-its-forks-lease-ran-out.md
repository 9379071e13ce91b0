# pytest passed once its fork's lease had run out

**Found by** the tester of the clients, a model.

**How it showed.** A fork broke an assertion, pytest was stopped for 36 s, and the test passed.

**Cause.** Every `not_found` was taken for a removal by the test.

**Fix.** `remove()` notes that it was called. Otherwise a record that cannot be read fails the test, by [the same rule](pytest-passes-once-its-forks-host-is-lost.md).

**Test.** `test_a_fork_that_is_lost_fails_its_own_test_and_no_later_one`, where another client removes the fork. **Cost:** a test that removes its fork with `lockstep rm` must call `remove()` too.

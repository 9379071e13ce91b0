# A crash or a missed fault under pytest was only a warning

**Found by** a model that read the manual. `run` fails such an episode, and the test passed.

**Cause.** A test may end a command on purpose, so the plugin only warned. But there were already ways to say so: `may_crash`, `wait()` and `remove()`.

**Fix.** It fails. The plugin also keeps the first failure and the first missed fault apart, so that a copy's report of one does not excuse the other.

**Tests.** `test_what_would_fail_a_run_fails_a_test_unless_it_read_a_report` and `test_a_check_or_a_fault_that_never_ended_fails_a_test`, which had required the warnings.

**Left.** A record that has not ended names only its first failure. So once a copy's report has excused one crash, a second in the fork is not seen.

**A later crash.** A record had only its first failure, so once a copy's report had excused that, any further crash in the fork passed. The record now also has its last crash, with
its time, and a copy excuses that only if it came before the copy. The test has a second member's crash, and the same member's after a restart.

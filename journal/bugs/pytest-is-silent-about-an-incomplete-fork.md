# pytest was silent about a fork that ended as `incomplete`

**Found by** the tester of the clients, a model.

**How it showed.** A history could not be read, in the step in which `wait_for_log` found its line. The test passed with no warning.

**Cause.** The plugin kept a record's reason only for the outcome `fail`.

**Fix.** The cause `unchecked` fails the test, as does a fork that was stopped by force. Any other reason is a warning.

**Test.** `test_unchecked` and `test_timeout` in `test_unseen_failures.py`. **Cost:** none.

**Limit.** A record has one cause. If a member crashed before the check that could not be made, the test gets only the crash's warning.

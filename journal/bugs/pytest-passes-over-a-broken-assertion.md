# A pytest test passed though its cluster had broken an assertion

**Found by** the tester of the clients, a model.

- **It showed** with no verdict member, where a cluster runs on after a failure. With one, it showed if `wait_for_log` found its line before the verdict.
- **Cause:** The fixture removed its fork, and with it the only report.
- **Fix:** After a test that passed, the plugin reads the fork's record. A broken assertion fails the test, unless the client gave it a report with that assertion, of the fork or of a copy.
  Any other unseen failure is a warning, for which a live record has `first_failure`.
- **Not chosen:** Failing on a crash too. A test may kill a command by `exec`, or wait for its last words, and nothing tells that from an oversight.
- **Test:** `python/tests/test_unseen_failures.py`.
- **Cost:** One more request for each test, not measured. A record has a new field, also on the link. A test that expected a broken assertion and read no report now fails.

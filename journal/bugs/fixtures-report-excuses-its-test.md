# A report that a pytest fixture got excused the test's broken assertion

**Found by** the tester who reviewed the cut of `/logs`, a model, as a lead.

**How it showed.** A test passed though its fork broke an assertion, if a fixture called `wait()` in its setup or teardown.

**Cause.** The watch counted reports from the fork's making to its removal.

**Fix.** It counts them only while the test's body runs. `remove()` still counts anywhere, since it deletes the record.

**Test.** Three cases in `test_unseen_failures.py`. **Cost:** a test that expects a broken assertion, and takes its report from a fixture, must call `status()`.

# pytest's subtests hid behind each other

**Found by** the model that compared pytest 9's real output with its JUnit file.

**How it showed.** With `--tb=no`, six failures gave two causes, and a `unittest` case whose subtest had failed gave none. With tracebacks, subtests lacked their files.

**Cause.** Lines that begin with `SUBFAILED` were not read. And of several failures in one JUnit case, only the first was.

**Fix.** Each is a failure of its own.

**Test.** `test_pytests_subtests` in `python/tests/test_runners.py`.

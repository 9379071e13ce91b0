# pytest failed a test that ended before its file's fault had acted

**Found by** a model that tested the clients and connectors. No release had this.

**How it showed.** An episode with a slow disk passed under `run`. A test of it that ended before the first flush failed.

**Cause.** A running cluster's record judged every open debt as if the verdict had come.

**Fix.** A fault that may still act counts only if a caller has asked for it since the last fork, so not if it is the file's, a driver's or a `setup`'s.

**Test.** `test_the_check_spares_faults_that_others_have_in_force_and_a_fixtures_hold` in `python/tests/test_unseen_failures.py`.

# pytest ran a sound test into the default duration, and failed it

**Found by** a model that tested the clients and connectors. No release had this.

**How it showed.** A Compose service was restarted 80 s into a test, which then failed since "nothing gave a verdict".

**Cause.** The plugin runs a cluster on to see a service recover. That reached the default `duration`, which is no test by itself.

**Fix.** The plugin takes the test for the check that the run owed.

**Rejected.** Waiving that debt for every caller's cluster. `start` and `wait` would pass with no check, and a replay, which has no caller, would end otherwise.

**Test.** `test_a_recovery_that_outlasts_the_default_duration_fails_nothing` in `python/tests/test_unseen_failures.py`.

# A clean-up's `remove()` hid a crash from pytest

- **Found by:** A tester of the clients, a model.
- **How it showed:** A member was killed in a test's cluster, and the test passed if it had `self.addCleanup(cluster.remove)`, or the same in `tearDown`. A fixture's `remove()` hid the crash if the test skipped itself or was an `xfail`.
- **Cause:** `remove()` ended the watch whoever called it. A `TestCase` cleans up before the body's check, and after a skip or an exception only the check that follows the fixtures is made.
- **Fix:** In those cases the plugin reads the records as the body ends. No later `remove()` spares a cluster that had gone wrong by then.
- **Test:** `test_a_clean_ups_removal_excuses_only_what_came_after_the_body`.
- **Cost:** One more reading of each cluster of such a test.
- **What failed, or was rejected:** To ignore a clean-up's `remove()` would judge what its orderly stop does. It was not built.

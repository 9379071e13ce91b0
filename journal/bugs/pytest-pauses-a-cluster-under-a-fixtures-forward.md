# pytest paused a cluster under a fixture's `forward`

**Found by** a model that tested the clients and connectors. No release had this.

**How it showed.** After a test that had used `exec`, a fixture's last request was never answered.

**Cause.** The plugin ran the cluster on for 20 ms, and left it paused whatever held it.

**Fix.** That ends as an `advance` does, so an open hold lets it run again.

**Test.** `test_the_check_spares_faults_that_others_have_in_force_and_a_fixtures_hold` in `python/tests/test_unseen_failures.py`.

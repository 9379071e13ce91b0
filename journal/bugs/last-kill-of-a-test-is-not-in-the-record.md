# A test's last `kill -9` was not yet in the record

**Found by** a model that tested verdicts. In 31 of 600 tries the command that a test had killed through `exec` had not yet died when the plugin looked.

**Cause.** A paused cluster pauses again as soon as the `exec` has ended, which may be before the victim's turn.

**Fix.** If an `exec` was the last thing to run a cluster, the plugin runs it on for 20 ms first. Not taken: to do so always, which would fail a test that rightly stops just before a planned failure.

**Test.** `test_a_cluster_runs_on_until_its_last_moments_have_shown`, which makes the race certain with a delay of 5 ms. The 600 tries were not repeated.

**Cost.** Two more requests for such a test. A victim that waits longer for a slow disk is still missed.

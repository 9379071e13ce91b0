# A new leader forgot the only host that could run an episode

**Found by** the second tester of the operator's tools, a model.

**How it showed.** That host was down for over ten minutes, and the controller restarted meanwhile. 196 of 200 episodes got `cluster-failed`.

**Cause.** Only the leader's memory held which hosts had started an episode.

**Fix.** They are stored under `proven/BATCH/EPISODE` until the batch ends.

**Test.** In `farm/placing/tests/retries.rs`: `a_new_leader_waits_for_a_host_that_has_run_an_episode_however_long_it_is_lost`. The script, which takes 11 minutes, passed once.

**Cost.** One small write for each submitted episode and each host that starts it, whatever its repeats and branches. Its time was not measured.

**What failed, or was rejected.** One key for a whole batch would have a mistyped episode wait for ever for a lost host that had run another.

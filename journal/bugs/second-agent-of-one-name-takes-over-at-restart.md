# A second agent of one name took over at a change of leader

**Found by** the tester of the operator's tools, a model.

**How it showed.** Whichever of two agents dialled first won. If that was the second, the first's clusters failed, and its guests ran on.

**Cause.** A new leader had heard no host yet, so any other incarnation counted as a restart.

**Fix.** An agent names its data folder, which only one can lock. One from another folder is refused until a host that has clusters is lost. An agent that is refused ends what it holds.

**Test.** In `farm/placing/tests.rs`: `an_agent_from_another_folder_does_not_take_a_name_from_one_that_has_yet_to_find_the_leader`.

**Cost.** After a reboot, or with a new folder, an agent may wait up to 10 s to join. Hosts' records and the link gain a field.

**What failed, or was rejected.** Comparing machines was rejected, since it misses two agents on one. So was exiting when refused, since a rebooted host is refused for a moment too.

# A restart of the only host with a program failed hundreds of episodes

**Found by** the tester of the record, a model.

**How it showed.** While that agent was down for 2 s, the queue went to a host that lacked the program, and got `cluster-failed` at 250 episodes a second.

**Cause.** "No fit host is open" was taken for "no host is fit".

**Fix.** A refusal is a verdict only when every host has refused. An episode waits for a host that is silent or draining, ten minutes for a lost one, and without end for one that has run it. The others are asked again each minute. Refusals use no attempt, so over 30 unfit hosts cannot fail it either. The batch's other episodes go on.

**Test.** In `farm/placing/tests.rs`: `an_episode_waits_for_a_host_that_has_not_refused_it_and_holds_no_other_up`.

**Cost.** A mistyped program is reported up to ten minutes late after a host was lost, and not before a drained host is back or stopped. Which hosts have run an episode is forgotten at a change of leader.

**What failed, or was rejected.** Waiting for every lost host was rejected, since one stays known for a week.

# A leader that was cut off with an agent of its own lost every other host

**Found by** a tester of the farm under load, a model.

**How it showed.** The leader's machine also ran an agent, and was cut off for 16 s from all but the store. No controller took over, no command was answered,
and the leader fenced three healthy hosts, so their callers' clusters failed.

**Cause.** Any one host counted as proof that the leader was not the one that is cut off. It is a sibling of
[the bug with a local caller](cut-off-controller-with-a-local-caller-loses-every-cluster.md).

**Fix.** A leader that hears only its own machine, and has lost touch with more hosts than it hears, says so in the store. As before, a controller takes over only if it is dialled and cannot reach that leader.
For a farm with one controller: if two or more hosts on other machines fall silent together, and no such machine is heard or answers a knock,
callers' clusters are spared there, and batches' episodes run again after 10 s. An agent is on the leader's machine if the leader can bind its address.

**Test.** `a_leader_that_hears_only_its_own_machine_offers_its_place_and_keeps_callers_clusters` and `hosts_that_are_spared_hold_back_neither_their_episodes_nor_the_loss_of_a_local_agent`.

**Cost.** If all of several other machines lose power at once, `wait` hears of it after ten minutes, though a local agent lives. After a takeover the old leader's agent is the one that is lost.

**What is left.** A cut between one local agent and one other host is a cut of that host, which is lost. An agent [in a container](cut-off-leader-with-an-agent-in-a-container-loses-every-other-host.md) needed a second fix. A controller that begins to lead while it is cut off keeps callers' clusters, but is not replaced.

**What failed, or was rejected.** Leaving local agents out of the count for a takeover: two machines that each have a controller and an agent would take the lead from each other
for as long as the cut lasted. Sparing clusters whenever most hosts fall silent: a real loss of two hosts in three would take ten minutes to show.
A tester, a model, found two faults in the first version. Any leader that missed most hosts gave way, so with one host dead and one on each side of a cut the lead swung every 8 s.
And sparing held back episodes that a local agent could have run, and the loss of a local agent that had been killed.

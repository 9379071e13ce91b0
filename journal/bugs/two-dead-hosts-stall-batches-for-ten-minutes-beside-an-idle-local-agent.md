# Two dead hosts stalled batches beside an idle local agent

**Found by** a tester of [a fix](cut-off-leader-with-a-local-agent-loses-every-other-host.md), a model. No release had it.

**How it showed.** Two hosts with callers' clusters lost power. Their episodes did not run again on the leader's own machine, and an agent that was killed there was not lost.

**Cause.** Sparing stopped the lease of every host with a caller's cluster, which costs nothing only if no host is left.

**Fix.** While the leader hears its own machine, only silent hosts elsewhere are spared, and those lose their batches' episodes after 10 s.

**Test.** `hosts_that_are_spared_hold_back_neither_their_episodes_nor_the_loss_of_a_local_agent`.

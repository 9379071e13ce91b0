# A host that left a quiet link was fenced early

**Found by** the tester of the core under faults, a model.

**How it showed.** Nothing got from the leader to one agent for 7.5 s, and its caller's cluster failed, though a host has 10 s.

**Cause.** The agent closed the link after 3 s, and the leader takes a close for a death, after which a host has 3 s.

**Fix.** The agent says that it is dialling again, and keeps the old link open until another works.

**Test.** `an_agent_that_leaves_a_quiet_link_closes_it_only_once_it_has_another` and `a_host_that_says_that_it_lives_as_it_leaves_its_link_keeps_its_whole_lease`.

**Cost and limits.** Up to eight idle sockets, and a new message on the link. A proxy that itself closes one host's link, and then keeps it out for over 3 s, still looks like that host's death.

**What failed, or was rejected.** Either half alone, by reasoning. After a cut, a closed socket answers with a reset that overtakes the message. And a leader that is told nothing gives work to a link that nobody reads.

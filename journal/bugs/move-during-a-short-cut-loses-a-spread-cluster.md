# A move during a short cut lost a spread cluster

**Found by** the tester of the core under faults, a model.

**How it showed.** A part moved to a host that could not reach the other part's for 6 s. The cluster failed, and `drain --wait` exited with 0.

**Cause.** Parts connect only after the commit, and dialled once. TCP carries an open connection through a cut, but a dial fails as soon as the neighbour is not found.

**Fix.** Four changes.

- Before anything is fenced, each new pair of hosts must connect, in the direction that it will. Otherwise the move tries another host.
- A moved part and a fork's copy dial again every 200 ms, for the 150 s that a cut may last.
- Past half its deadline, a move to the only host with room skips the check, since that can only help.
- Found by reading: a host dropped a stream that was unclaimed for 60 s, so a leader that told one agent of the decision and then stayed away lost the cluster. A fenced part now reserves its name.

**Test.** `a_part_goes_to_a_host_that_cannot_reach_its_peer_only_as_its_last_hope`, `a_dial_that_fails_is_repeated_for_as_long_as_was_asked` and `a_stream_waits_for_a_part_that_has_reserved_its_name`.

**Cost and limits.** One more round trip in a spread cluster's move, and a new step on the agents' link.

**What failed, or was rejected.** Boots still dial once: they lose nothing, and would otherwise take 150 s to try other hosts. A refusal is not taken for a death, since firewalls refuse too, and the leader notices a dead agent anyway.

**Also run,** in network namespaces: a move of the first part, a cut that never ends with a fourth host, and one that outlasts a deadline of 16 s. The cluster lived each time.

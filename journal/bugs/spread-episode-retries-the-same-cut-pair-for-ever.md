# A spread episode was tried on the same two hosts for ever

**Found by** the second tester of the operator's tools, a model.

**How it showed.** One of three hosts refused its peers. Every attempt went to it and its neighbour. By reading, a host that could not download was chosen again and again too.

**Cause.** Both hosts of a lost attempt were suspects, which left too few others. Among all hosts, ties went by name. Outages are not listed, so they made no suspects.

**Fix.** After a lost peer or an outage, the hosts that have room are ordered by a hash of how often that has happened to the job.

**Test.** In `farm/placing/tests/retries.rs`: `a_spread_episode_finds_the_hosts_that_reach_each_other` and `an_episode_leaves_a_host_that_cannot_download`.

**Cost.** Such an attempt may not get the least loaded host. Each job finds the cut for itself, and its batch backs off each time.

**What failed, or was rejected.** Ranking hosts by their failures can cycle: of four, (a, b) and (c, d) take turns, and (a, c) is never tried.

# `start` hangs on a dead host beside an idle local agent

- **Found by:** A tester of [a fix](cut-off-leader-with-a-local-agent-loses-every-other-host.md) for a cut-off leader, a model.
- **How it showed:** Two empty hosts lose power together, and an agent on the leader's machine lives. A `start` in the next 3 s that is placed on a dead host gets no answer, by the code for ten minutes. Before that fix it ran on the local agent after 10 s.
- **Cause:** `tick` in `hosts/leases.rs` spares a host for any caller's cluster, even one that it never began and whose id no caller has. So the launch never fails, and the command never asks again.
- **Fix:** When a spared host's episodes are taken from it, after 10 s, its link is closed too. Every call that waits there fails as `unavailable`, and the command starts again elsewhere. An agent that is cut off has left that link by then anyway.
- **Weighed, and not built:** Sparing no host for a cluster that has not begun. A start would still hang on a host that has another caller's cluster.
- **Cost:** While a host is spared, a start for which there is no room is tried for a minute, as it is under a new leader.
- **What is left:** A `start --until` whose cluster had begun on that host waits for it, as `wait` does.
- **Test:** `a_call_to_a_host_that_is_spared_fails_after_a_lease_and_its_cluster_stays`. In the tester's script all six starts now succeed.

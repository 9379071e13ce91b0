# `start` hangs on a dead host beside an idle local agent

- **Found by:** A tester of [a fix](cut-off-leader-with-a-local-agent-loses-every-other-host.md) for a cut-off leader, a model.
- **How it shows:** Two empty hosts lose power together, and an agent on the leader's machine lives. A `start` in the next 3 s that is placed on a dead host gets no answer, by the code for ten minutes. Before that fix it ran on the local agent after 10 s.
- **Cause:** `tick` in `hosts/leases.rs` spares a host for any caller's cluster, even one that it never began and whose id no caller has. So the launch never fails, and the command never asks again.
- **Fix:** None. It is open, and was found too late for an attempt.
- **Test:** `reproducers/open/start-hangs-on-a-dead-host-beside-an-idle-local-agent.sh`.

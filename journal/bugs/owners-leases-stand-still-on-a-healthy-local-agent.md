# Owners' leases stand still on a healthy local agent

- **Found by:** A tester of [a fix](cut-off-leader-with-a-local-agent-loses-every-other-host.md) for a cut-off leader, a model.
- **How it showed:** Two hosts lose power together, one with a caller's cluster. A fork on the leader's own machine, whose lease of 2 s is never renewed, then stays, by the code for ten minutes. It keeps its memory and counts against its team's cap. Before that fix it was removed in time.
- **Cause:** `keep_watching_owners` in `clusters/owners.rs` stops every lease while `spares_callers` is set, and that is now set while local agents work too. It does protect an owner on the far side of a real cut.
- **Fix:** A lease runs if its owner has begun or renewed it since those hosts fell silent, and its cluster's hosts are heard. No cut explains that owner's later silence.
- **Weighed, and not built:** Letting every lease on a local agent run. A real cut would then cost a living owner its clusters.
- **What is left:** An owner that was last heard before the silence, or in its first 3 s, may be beyond a cut, so its clusters stay.
- **Test:** `in_a_cut_a_lease_runs_only_if_its_owner_and_its_host_are_heard_in_that_cut`. In the tester's script the fork is now removed.

# Owners' leases stand still on a healthy local agent

- **Found by:** A tester of [a fix](cut-off-leader-with-a-local-agent-loses-every-other-host.md) for a cut-off leader, a model.
- **How it shows:** Two hosts lose power together, one with a caller's cluster. A fork on the leader's own machine, whose lease of 2 s is never renewed, then stays, by the code for ten minutes. It keeps its memory and counts against its team's cap. Before that fix it was removed in time.
- **Cause:** `keep_watching_owners` in `clusters/owners.rs` stops every lease while `spares_callers` is set, and that is now set while local agents work too. It does protect an owner on the far side of a real cut.
- **Fix:** It is now a stated rule: leases stand still, for at most ten minutes, while the leader hears [no more than half of its hosts](../patience.md#the-two-counts). Hosts that are known to be dead do not count.
- **Tried, and undone:** Letting a lease run if its owner had begun or renewed it since those hosts fell silent, and its cluster's hosts were heard. The fork was then removed, but so was [a living owner's cluster](cut-that-widens-removes-a-living-owners-cluster.md) when a cut widened or flapped. A late removal is the lesser harm.
- **Weighed, and not built:** Letting every lease on a local agent run. Any real cut would then cost a living owner its clusters.
- **Test:** `an_owners_lease_stands_still_for_ten_minutes_while_most_hosts_are_silent_and_not_dead`. It replaces a script that asked for the opposite of `a_lease_stands_still_in_a_cut_though_its_owner_was_heard_in_it` in the same state.

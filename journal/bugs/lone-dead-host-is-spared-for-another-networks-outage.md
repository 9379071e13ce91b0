# A lone dead host is spared for another network's outage

- **Found by:** A tester of [a fix](cut-off-leader-with-an-agent-in-a-container-loses-every-other-host.md) for a cut-off leader, a model.
- **How it showed:** A leader has two networks. Both hosts on one lose power, one with a caller's cluster. A host on the other network loses power too, then or later, while its neighbours are heard. It stays `silent`, and a `wait` for its cluster hangs, by the code until ten minutes after the first outage. Before that fix it was lost after 10 s, as the manual still says. Nothing is lost. 3 of 3 runs.
- **Cause:** `missed_elsewhere` in `solitude.rs` tells networks apart, but sets two flags for the whole farm. `tick` in `hosts/leases.rs` then spares every missed host, whatever its `route`.
- **Fix:** `tick` spares a host only if, at some time since it was last heard, no machine on its own network was reached.
- **Weighed, and not built:** Asking only whether its network works now. The first host to come back after a cut would then cost its neighbours their leases.
- **What is left:** While one network is still out, a dead host on another that was out too stays spared.
- **Test:** `a_host_is_spared_only_if_its_own_network_has_been_out_since_it_was_heard`. In the tester's script the host is now lost in time.

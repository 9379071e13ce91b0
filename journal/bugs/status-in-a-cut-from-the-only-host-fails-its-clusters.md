# A `status` during a cut from the only host fails callers' clusters

- **Found by:** The model that mended [a cut from several hosts](cut-off-controller-with-a-local-caller-loses-every-cluster.md). Another model showed it.
- **How it shows:** The link stalls until the host is shown as lost, and a caller asks for a paused cluster's `status`. The host comes back, and `resume` says that the cluster has ended. With no `status` it resumes.
- **Cause:** The link alone cannot tell one silent host from a dead one, so its clusters failed once a request was about them.
- **Fix:** The leader [knocks at the agent's own address](../knocking.md). No request costs a cluster whose agent answers there, and no read or owner's renewal costs one whose machine is out of reach.
- **Test:** `what_a_request_costs_in_a_cut_from_the_only_host_depends_on_what_a_knock_finds` and `a_knock_is_sent_back_only_by_the_life_that_it_names`.
- **Cost:** If a farm's only host loses power, `status` says that it is lost, with 409, for up to ten minutes, or until an agent is back. `wait` still hears of it in 10 s.
- **Left:** `wait` and orders still fail a cluster whose only host is wholly cut off for over 10 s, as the manual says. That cannot be told from a power loss.

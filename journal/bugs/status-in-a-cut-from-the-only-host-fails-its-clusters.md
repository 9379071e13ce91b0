# A `status` during a cut from the only host fails callers' clusters

- **Found by:** The model that mended [a cut from several hosts](cut-off-controller-with-a-local-caller-loses-every-cluster.md). Another model showed it.
- **How it shows:** The link stalls until the host is shown as lost, and a caller asks for a paused cluster's `status`. The host comes back, and `resume` says that the cluster has ended. With no `status` it resumes.
- **Cause:** One silent host cannot be told from a dead one, so its clusters fail once a request is about them.
- **Why it stays:** The manual promises that a dead host's clusters are reported failed after 10 s, and that a failure is final. At that moment a cut looks the same, so whoever is given the promised answer loses the cluster. To wait longer only moves the line, and 503 would keep a caller that polls from hearing of a death for ten minutes.
- **What was mended:** A request about one cluster, an owner's renewal or a `start` used to fail every caller's cluster on the host. Now only those that it is about fail. A list is about all. The test is `a_request_in_a_cut_from_the_only_host_costs_no_other_cluster`.
- **Test:** `reproducers/open/status-in-a-cut-from-the-only-host-fails-its-clusters.sh`, which is expected to fail.

# A `status` during a cut from the only host fails callers' clusters

- **Found by:** The model that mended [a cut from several hosts](cut-off-controller-with-a-local-caller-loses-every-cluster.md). Another model showed it.
- **How it shows:** The link stalls until the host is shown as lost, and a caller asks for a paused cluster's `status`. The host comes back, and `resume` says that the cluster has ended. With no `status` it resumes.
- **Cause:** One silent host cannot be told from a dead one, so its clusters fail once a request is about them.
- **Why it stays:** A caller must hear of a dead host in seconds. No further fix was tried.
- **Test:** `reproducers/open/status-in-a-cut-from-the-only-host-fails-its-clusters.sh`, which is expected to fail.

# `start --until` failed when the leader died, and left a cluster

- **How it showed:** The command exited with 3. The next leader kept its cluster, whose id nobody had.
- **Cause:** A cluster was stored as unclaimed only as its reply went out. Until then only the request's own task would remove it.
- **Fix:** That key is in the cluster's first commit, and its time runs from the reply or from the next term. So a start is safe to repeat, and the client repeats it. While a host has yet to find the leader, a lack of room is a 503.
- **Rejected:** Going on with the same cluster, under an id that the client chooses. It spares a boot, but the next leader would have to finish a launch that is half done.
- **Cost:** The boot begins again, and the first cluster takes room for 8 s more.
- **Left:** `resume --until` and `fork` still exit with 3. A second resume could undo another caller's pause, and a second fork would be of a later time.
- **Test:** `a_start_is_made_again_and_leaves_one_cluster`.

# `drain --wait` missed a cluster that failed with its other host

- **Found by:** A model, from reading the code.
- **How it showed:** A spread cluster has a part on a drained host, and its other host dies. The drained host becomes empty, and `drain --wait` exited with 0, as if the cluster had moved.
- **Cause:** A lost host counted the cluster only in its own drain. 841d53dc had mended that for a deadline alone.
- **Fix:** A cluster that fails for want of any host counts once in the drain of each of its hosts. That is when the leader or a peer first notices, since the drained host is empty soon after.
- **Test:** `so_does_one_that_fails_with_its_other_host_whether_a_peer_or_the_leader_notices_first`.

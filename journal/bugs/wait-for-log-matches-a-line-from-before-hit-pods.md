# `wait_for_log` matched a line from before `hit_pods`

- **Found by:** A tester, a model.
- **How it showed:** A wait for a recovery ended at once, although the node was off for good.
- **Cause:** Only `Cluster.fault` moved the time from which it looks.
- **Fix:** `hit_pods` moves it to the command's end. For a signal it moves it to the command's start, since a pod may answer while the command runs. See [the design](../nodes.md).
- **Test:** `test_a_line_from_before_hit_pods_does_not_end_a_wait`.

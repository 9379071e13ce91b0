# A repeated drain forgot its failed clusters

- **Found by:** A tester of the operator's tools, a model.
- **How it showed:** `drain a --deadline 1s` failed a cluster. The same command with `--wait` then exited with 0, and `unmoved` was 0 again.
- **Cause:** A new order replaced the whole `Drain`, even of a host that was draining already. So did SIGTERM to its agent.
- **Fix:** The count stays until the drain is undone. A new order still sets the deadline anew, or drops it.
- **Cost:** After a failure, every later `--wait` for that host exits with 3, until `--undo`.
- **Test:** `a_drain_counts_its_failed_clusters_until_it_is_undone`.

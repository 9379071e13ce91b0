# The second drained host of a failed spread cluster exits with 0

- **Found by:** A tester of [a fix](repeated-drain-forgets-its-failed-clusters.md) for repeated drains, a model.
- **How it showed:** A cluster is spread over `a` and `b`. Both are drained with `--deadline 2s --wait`, and no other host has room. The cluster fails. One command exits with 3, and the other with 0 and `unmoved` 0, as if its host's cluster had moved. It did so before that fix too.
- **Cause:** `fail_unmoved` in `draining.rs` counts the cluster only for the host whose deadline it sees first. For the other, `note_unmoved` skips a cluster that has a loss.
- **Fix:** A cluster that fails at a deadline counts on each of its hosts that is being drained.
- **What is left:** One that fails because another of its hosts is lost still counts only on that host.
- **Test:** `a_spread_cluster_that_fails_at_a_deadline_counts_on_each_of_its_drained_hosts`. In the tester's script both commands now exit with 3.

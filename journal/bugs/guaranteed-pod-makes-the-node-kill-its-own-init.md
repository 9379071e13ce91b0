# A Guaranteed pod made the node kill its own init

- **Found by:** A tester, a model.
- **How it showed:** A pod ran its node out of memory. The kernel killed `lockstep-node`, and the episode failed with the node as its culprit.
- **Cause:** That program and containerd had an `oom_score_adj` of 0, and such pods have -997.
- **Fix:** Both have -999, as containerd's unit sets. See [the design](../nodes.md).
- **Test:** The branch `plain` of `crates/cli/tests/kubernetes_pods/recovery.toml`.

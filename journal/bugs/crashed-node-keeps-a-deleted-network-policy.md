# A crashed node kept a deleted network policy

- **Found by:** A tester, a model.
- **How it showed:** After `crash` and `relaunch`, pods of the node could not be reached in a cluster with no policy.
- **Cause:** The program assumed that it starts with no rules, but a crash leaves the kernel running.
- **Fix:** Its first round always applies its rules. See [the design](../nodes.md).
- **Test:** The branch `policy` of `crates/cli/tests/kubernetes_pods/recovery.toml`.

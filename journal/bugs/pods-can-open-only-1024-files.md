# Pods could open only 1,024 files

- **Found by:** A tester, a model.
- **How it showed:** A server in C or Python failed with `EMFILE` at about a thousand connections.
- **Cause:** containerd got the member's soft limit, and hands its own on to containers.
- **Fix:** The node raises the soft limit to the hard one, 1,048,576. See [the design](../nodes.md).
- **Test:** The branch `plain` of `crates/cli/tests/kubernetes_pods/recovery.toml`.

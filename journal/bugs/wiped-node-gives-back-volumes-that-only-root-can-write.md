# A wiped node gave back volumes that only root could write to

- **Found by:** A tester, a model.
- **How it showed:** After a `wipe`, a pod with `runAsUser` crashed for good.
- **Cause:** The node set a folder's mode only as it made the volume. After a wipe the kubelet made the folder, with mode 755.
- **Fix:** A first boot makes the folders of all volumes of the node. Later boots leave them alone, since a pod may have changed a mode. See [the design](../nodes.md).
- **Test:** The branch `wipe` of `crates/cli/tests/kubernetes_pods/recovery.toml`.

# A power loss in a pull left an image that could not be pulled

- **Found by:** A tester, a model.
- **How it showed:** Every later pull failed with `blob not found`.
- **Cause:** containerd records a blob before the name of its file is on the disk, and never fetches a recorded blob again.
- **Fix:** Before its kubelet starts, a node that boots again deletes the records of blobs that have no file. See [the design](../nodes.md).
- **Test:** The branch `downloading` of `crates/cli/tests/kubernetes_pods/recovery.toml`.

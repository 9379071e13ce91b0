# A power loss damaged a never-pulled image for good

- **Found by:** A tester, a model.
- **How it showed:** A node lost power while it got an image for a pod with `imagePullPolicy: Never`. The pod then failed with `exec format error` at every start.
- **Cause:** The node pulled with `ctr`, which records each layer before its files are flushed. Only the CRI heeds `image_pull_with_sync_fs`.
- **Fix:** The node pulls through the CRI, as the kubelet does. See [the design](../nodes.md).
- **Test:** The branch `unpacking` of `crates/cli/tests/kubernetes_pods/recovery.toml`.

# A never-pulled image was missing for a pod with the node's network

- **Found by:** A tester, a model.
- **How it showed:** Such a pod stayed in `ErrImageNeverPull`, and so did a running pod whose image was changed.
- **Cause:** Only the CNI plugin asked for these images, and containerd calls it in neither case.
- **Fix:** The node also gets the images of any of its pods that reports that error. The pod shows the error until the kubelet tries again. See [the design](../nodes.md).
- **Test:** The branch `plain` of `crates/cli/tests/kubernetes_pods/recovery.toml`.

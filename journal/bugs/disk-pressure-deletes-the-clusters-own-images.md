# Disk pressure deleted the cluster's own images

- **Found by:** A tester, a model.
- **How it showed:** After 25 s with a full disk, a node could never again run `lockstep.local/shell:1` or CoreDNS.
- **Cause:** Under disk pressure the kubelet deletes all unused images, even if their collection is off. No registry serves these.
- **Fix:** They are pinned as they are imported. See [the design](../nodes.md).
- **Test:** The branch `pressure` of `crates/cli/tests/kubernetes_pods/recovery.toml`.

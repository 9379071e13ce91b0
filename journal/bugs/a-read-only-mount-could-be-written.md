# A kind file's `readOnly` mount could be written

- **Found by:** A tester of the Kubernetes table.
- **How it showed:** A pod that wrote to such a mount passed here, and would fail under kind.
- **Cause:** Each node got its own copy as a plain file or folder.
- **Fix:** At each boot, before containerd starts, the node mounts the copy on itself and makes that mount read-only. Such mounts often lie in `/etc/kubernetes`, which a failed join empties and fills again, so they are taken off for that time.
- **Test:** `crates/cli/tests/kubernetes/kind.sh`, from a node and from a pod, and again after a power loss.

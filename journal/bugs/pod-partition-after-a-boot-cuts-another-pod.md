# A partition of a pod just after a boot cut off another pod

- **Found by:** A tester, a model.
- **How it showed:** The report named one pod, another was cut off, and the run passed.
- **Cause:** The addresses came from the API server, which had not heard of the boot. A node hands its addresses out afresh after one.
- **Fix:** The pod's node, and each peer's, first confirms that the pod's sandbox runs and has those addresses. If not, the fault has missed. Peers on a node that is off are left out. See [the design](../nodes.md).
- **Test:** The branches `booted` and `booted-peer` of `crates/cli/tests/kubernetes_pods/idle.toml`.

# An upgrade of one of three control planes returned early

- **Found by:** A tester, a model.
- **How it showed:** `/lockstep/upgrade` exited with 0 while the node's API server was still restarting.
- **Cause:** It asked `/readyz` through the balancer, so another node answered.
- **Fix:** It asks the node's own API server, and counts only while a kubelet listens. See [the design](../nodes.md).
- **Test:** The tester's script, which upgrades one of three control planes and takes over three minutes. `a_late_node_pulls_through_a_mirror_and_is_upgraded` runs the new check, but has one control plane, and so passes without the fix too.

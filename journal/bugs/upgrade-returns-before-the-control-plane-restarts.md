# An upgrade returned just before the control plane restarted

- **Found by:** CI on crowded cores, where `a_late_node_pulls_through_a_mirror_and_is_upgraded` failed. Its episode then failed in one of four more runs. It had been run only a few times before it landed.
- **How it shows:** A test upgrades a control plane and then a worker, as the manual says. Its next `kubectl` finds the connection refused, or is forbidden by an API server that has only just started.
- **Cause:** `/lockstep/upgrade` killed the kubelet and returned. In all the runs that we read, the kubelet of 1.34 then started new copies of the static pods, which found their ports in use until the old ones had stopped.
  We infer that it gives them other ids than 1.33 does. A run passed if its few requests missed the outage.
- **Fix:** On a control plane, the command waits until the API server has been ready for 15 s. The test is unchanged.
- **Limit:** With several control planes, the check went through their balancer, which was [another bug](upgrade-of-one-of-three-control-planes-returns-early.md).

# `kubectl exec` can hang after a control plane is lost

- **Found by:** A tester, who made a network policy just after a control plane had lost power.
- **How it showed:** `kubectl exec` never ended, and the episode timed out.
- **Cause:** HAProxy 3.0.11 with `on-marked-down shutdown-sessions` never closes a client whose server it is still connecting to as it marks that server down. It does so on Linux too.
- **Why it is open:** [The tester's notes](../kubernetes-speed.md#what-a-tester-found) have the options.
- **Test:** [its reproducer](../../reproducers/open/balancer-leaves-a-new-connection-hanging.sh).

# The test cannot reach a load balancer with local traffic

- **Found by:** A tester, a model.
- **How it shows:** The test cannot connect to a `LoadBalancer` Service with `externalTrafficPolicy: Local`, which is the default of ingress-nginx's cloud manifest and of Envoy Gateway: it gets an address, and every connection times out.
- **Cause:** In crates/guest/node/src/test/mod.rs:86-94 routes all of 198.18.0.0/15 through one control plane, whose kube-proxy drops outside traffic for such a Service because no endpoint is local. Read.
- **Why it is open:** No fix has been tried yet. The tester suggested this: a balancer's address leads to a node that has a ready endpoint if the policy is `Local`.
- **Test:** [its reproducer](../../reproducers/open/local-load-balancer-is-unreachable-from-the-test.sh).

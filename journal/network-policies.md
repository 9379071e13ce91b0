# Enforcing NetworkPolicy

**Problem.** The example's cluster took a deny-all policy and let the traffic through, so a chart with a wrong policy passed. kind enforces policies.

**Options.** Only the last was built.

- **kind's own enforcer.** It judges the first packet of each connection in a Go program, through the kernel's packet queue. Guests have no such
  queue, and every connection would cost two switches to a process.
- **kube-router, as k3s has it.** It needs `ipset`, which guests lack, and it polls.
- **Our own translation into nftables,** which guests already have. It is a pure function of the pods, the namespaces and the policies, so it can be
  tested with no Kubernetes. A node with no isolated pod gets no rules, and pays nothing.

**A pod runs before the API has its address.** Kubernetes requires that a pod is isolated from its first packet. Three rules were weighed:

| rule | why not |
|---|---|
| Wait for the address. | A pod with a deny-all policy is open for about a second, which is when an init container runs. |
| Close every unknown address whenever a policy exists. | Every new pod then loses its first second, and a lost DNS query costs 5 s. That fails sound programs. |
| Close unknown addresses only while an isolated pod of this node awaits its own. | Chosen. Another pod that starts on that node at the same moment loses its first packets too. |

"Awaits" includes the condition `PodReadyToStartContainers=False`, since a pod that gets a new sandbox can get a new address.

**The judge.** `network_policies.rs` draws 60 clusters of five pods, loads each script with the real `nft`, and sends 120 probes through each, over both
versions of IP. A plain reading of the rules, written apart from the translation, says which must get an answer. It takes 2 s.
Kubernetes' own NetworkPolicy tests have not been run yet.

**A wrong guess.** The test's first IPv6 probes all failed, and the rules were suspected. Its pods had been given `fd00::/64`, which is the members' own network.

# What the Kubernetes table still lacks

The aim is a cluster that is easier than kind, on which a team's own suite runs unchanged. This is what is left, with advice.

| what | advice |
|---|---|
| A kept boot for episodes with faults, and a kept stage after each install step | Both need a trunk that is kept at an event, and not at a time. Steps already see only their inputs, each under a root of its own, so their keys are at hand. Make each step a member that starts when the one before has ended, and let `Past` order such starts. |
| Images by digest | `lockstep-oci` keeps only the configuration and the layers. It must keep the manifest and its index too, and the registry serve them as they are. |
| Each image stored once for all nodes | Each node that pulls keeps the layers and their unpacked files. Unpack on the host, give the folders to nodes as `files`, and register them as the cluster's own layer is. Nodes would then need files that come after their boot. |
| Dual stack | `routes.rs`, `network.rs` and the test's routes take one IPv4 subnet. The rules for policies have both families already. |
| Late nodes, upgrades, aiming at pods, the pytest fixture | The shell cluster still has them. An upgrade needs a second release's layer on the node, and `Release::import` for it. |
| Moving the examples, benchmarks and hunts, and deleting the shell cluster | After the row above. |
| The real images of the control plane, by name | Put them in the registry, and start that at 0 s. |
| Kubernetes 1.35 and later | conda-forge had none. kubeadm may drop `v1beta3`, and kind files' patches then need converting, since `extraArgs` became a list. |
| The conformance and NetworkPolicy suites; 20 public kind files; a second operator | Not run. |
| `[test]` without Kubernetes, pods' logs at a failure, faults for pods | `lockstep-node` stays the parent of the test's command, with a watch of all pods, so evidence can be collected there. |

# What the Kubernetes table still lacks

The aim is a cluster that is easier than kind, on which a team's own suite runs unchanged. This is what is left, with advice.

| what | advice |
|---|---|
| Each image stored once for all nodes | Each node that pulls keeps the layers and their unpacked files. Unpack on the host, give the folders to nodes as `files`, and register them as the cluster's own layer is. Nodes would then need files that come after their boot. |
| Smaller results | A result holds 380 MB: the nodes' image, and `kubectl` and `helm` once more. The test could take those two from the image. |
| IPv6 alone, and settings of containerd other than mirrors | `enable_cdi` is the one that public kind files asked for. |
| Kubernetes 1.35 and later | conda-forge had none, and lacks many patch releases that kind files name. `patches.rs` can already write `v1beta4`, and should do so by the release. |
| A sample of the conformance suite in CI; a second operator, from the manual alone | [The suite](kubernetes-table.md#conformance) takes minutes to compile, so CI would have to keep it. |
| `[test]` without Kubernetes, pods' logs at a failure, faults for pods | `lockstep-node` stays the parent of the test's command, with a watch of all pods, so evidence can be collected there. |

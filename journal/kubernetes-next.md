# What the Kubernetes table still lacks

The aim is a cluster that is easier than kind, on which a team's own suite runs unchanged. This is what is left, with advice.

| what | advice |
|---|---|
| Each image stored once for all nodes | Each node that pulls keeps the layers and their unpacked files. Unpack on the host, give the folders to nodes as `files`, and register them as the cluster's own layer is. Nodes would then need files that come after their boot. |
| Smaller results | A result holds 380 MB: the nodes' image, and `kubectl` and `helm` once more. The test could take those two from the image. |
| IPv6 alone, and `containerdConfigPatches` | Most such patches only set up a local registry, and could be taken as having no effect. |
| Late nodes, upgrades, aiming at pods, the pytest fixture | The shell cluster still has them. An upgrade needs a second release's layer on the node, and `Release::import` for it. |
| Moving the examples, benchmarks and hunts, and deleting the shell cluster | After the row above. |
| The real images of the control plane, by name | Put them in the registry, and start that at 0 s. |
| Kubernetes 1.35 and later | conda-forge had none, and lacks many patch releases that kind files name. `patches.rs` can already write `v1beta4`, and should do so by the release. |
| The conformance suite as a script, with a sample in CI; a second operator, from the manual alone | The suite needs only `images`, a `[test]` and branches. It has been run [once](kubernetes-table.md#what-was-checked), and not three times. |
| `[test]` without Kubernetes, pods' logs at a failure, faults for pods | `lockstep-node` stays the parent of the test's command, with a watch of all pods, so evidence can be collected there. |

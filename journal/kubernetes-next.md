# What the Kubernetes table still lacks

The aim is a cluster that is easier than kind, on which a team's own suite runs unchanged. This is what is left, with advice.

| what | advice |
|---|---|
| Each image stored once for all nodes | Each node that pulls keeps the unpacked files. Unpack on the host, give the folders to nodes as `files`, and register them as the cluster's own layer is. Nodes would then need files that come after their boot. |
| Smaller results | A result holds 380 MB: the nodes' image, and `kubectl` and `helm` once more. The test could take those two from the image. |
| IPv6 alone, and settings of containerd other than mirrors | `enable_cdi` is the one that public kind files asked for. |
| Kubernetes 1.35 and later | conda-forge had none, and lacks many patch releases that kind files name. `patches.rs` can already write `v1beta4`, and should do so by the release. |
| A sample of the conformance suite in CI | [The suite](kubernetes-table.md#conformance) takes minutes to compile, so CI would have to keep it. |
| Stages for `retry` | It boots each trial, since one install for each side would let a lucky placement of pods pass for a fix. [The design of stages](stages.md) has the reasons. |
| Faults that aim at pods in files, sweeps and searches | Only the test can aim at pods, with `/lockstep/hit-pods`. |
| A search with no sweep that is submitted through the API | It can hit the member `registry`. The command leaves that out, and the controller does not know to. |

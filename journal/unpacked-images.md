# The stock cluster's images come unpacked

**Problem.** Each machine imported 117 MB of images at its first boot, and a control plane 365 MB. containerd hashed them, stored them, and unpacked them again.

| option | |
|---|---|
| Have `install.sh` run containerd, and ship its folder, as kind does. | Argued. The script starts no service on its host. |
| Make that folder in a guest. | Argued. The script runs before Lockstep is built. |
| **Unpack the layers with `tar`, and point empty snapshots at them.** | Built (a9a82810). containerd imports a manifest with no layer if a snapshot has the layer's digest. Guests then run the host's own files. |

**Gain.** This changes the programs, so it is no gain of the engine's. To compare builds, give both one cluster with `suite.py --cluster`. The archives stay where they were, so earlier clusters still run.
Both sides ran at once on a core each, with the same build and empty caches.

| | imported | unpacked | |
|---|---|---|---|
| the first 60 s of `helm.toml`, on a crowded VM | 43.9, 43.2, 43.5 s | 29.7, 30.4, 34.2 s | 1.43 |
| the first 120 s of `control-planes.toml`, on an idle one | over 130, over 130, 128.1 s | over 130, 116.8, 98.4 s | 1.30 in the one round that ended |

The gain on the whole suite, and in memory, was not measured.

**Costs.** containerd takes these snapshots to be empty, and cannot export the images. Users' own are still imported on each machine.

# A node as an image

**Problem.** The example unpacked its programs under the host's `/usr/local`, as root, on Debian 12. Every host of a farm needed that, and a replay depended on it. Its etcd was too old for its Kubernetes.

**Options.**

- **`kindest/node`.** It would bring every release. No registry could be reached to try it, and it needs systemd as process 1.
- **debootstrap or mmdebstrap.** They run packages' scripts, which needs root or user namespaces with several ids.
- **Only unpacking.** apt resolves and checks Debian 13's packages with its state in a folder of its own, and `dpkg-deb --extract` lays them out. What their scripts would have done comes to
  `passwd`, `group` and the links of `awk` and `iptables`. Chosen. A build took 27 s, with a debug build and a near mirror.

**One layer for all the cluster's own images.** The example made seven images, each with its own libraries, and [unpacked them](unpacked-images.md) beforehand. Here the archive has the node's whole
tree a second time, as hard links, and that is the one layer of the API server, etcd, kube-proxy and the rest. It costs no bytes, no list of libraries can be incomplete, as kube-proxy's once was,
and a node registers one snapshot. The same layer gives users a shell image. The names come from `kubeadm config images list`, so no table of tags by release is kept.

**`lockstep-node` is not in the image.** An image that was pushed to a registry would otherwise pin the program, and the plans would become a stored format.

**What it costs.** The archive is zstd, since every result holds it. `kubectl` and `helm` are in each result once more, unpacked, because the test runs on the host's system folders, where its
interpreter is. The program needs a second Cargo, as the kernel does, and that took four minutes at a load of 160.

# The kubeadm example

**Replaced** by [the Kubernetes table](kubernetes-table.md), when the examples [left these scripts](leaving-the-shell-cluster.md).

## One way to start a node

The example had its own node: a kubelet with a hand-written configuration, beside a control plane of plain processes. It could run no stock chart.
A user's own kubeadm cluster took 430 lines. Now `cluster/node.sh` runs kubeadm, and the old node is gone. The plain control plane stays only under the
two episodes whose nodes are stand-ins, one of which is a benchmark.

| choice | why |
|---|---|
| Roles go by members' names | An episode file has no includes, so each member's table has to be short. |
| A fixed token, and the name `api` | A driver, or `kubectl` outside, needs nothing from the cluster before it can connect. |
| HAProxy as a member | It is what kubeadm's manual describes. A name with several addresses was not tried. |
| No systemd | It works, with the kubelet's default cgroup driver, but a shell loop restarts the two daemons as well. |

The price is real time. On a loaded machine and a debug build, the 12 minutes of `pods.toml` take 130 s. Their first 140 s take half of that.

Three mistakes, each of which Linux would have punished too:

- The kube-proxy image lacked `libm`, which only iptables' `statistic` match loads. So Services worked until one had two endpoints.
- conda-forge's servers need the loader, though `ldd` lists nothing for them.
- Both name servers start on the first control plane, so its loss took cluster DNS along. kubeadm's manual says to restart them after the others join.

## The lost lastState

9 of 780 runs of an episode like `pods.toml` had ended with a restarted pod whose `lastState` was empty. One trace blamed the kubelet's relist, which had
fallen inside the restart. That was the wrong suspect, but the race is Kubernetes' own.

From the kubelet's source:

- `convertToAPIContainerStatuses` takes `lastState` from the second newest container that the runtime still has.
- What a relist sets off, `getContainersToDeleteInPod`, counts only containers that have exited, and keeps one. So it spares the old container.
- The garbage collector, which runs once a minute, counts every container that is not *running* (`evictableContainers`), and keeps the newest one.
  Between `CreateContainer` and the end of `StartContainer` that is the new container, so the old one goes.

The copies that were read are of several releases, none known to be 1.34. So `examples/hunts/kubelet.toml` tried it on 1.34.3. A throttle stretches
that gap from 60 ms to as much as 30 s. In six runs, 120 restarts were timed from containerd's log:

| the gap held | restarts | lost the old container |
|---|---|---|
| the collector's tick, 120 s after the kubelet's start | 6 | 6, within 2.5 s of the tick. That run failed |
| no tick. Most were over a second, and so held a relist | 114 | 0 |

Nothing here is particular to a guest: `created` is a state of every container on Linux too. It was not repeated under QEMU.

## Settings of the stock cluster

These settings differ from the defaults:

| program | setting | why |
|---|---|---|
| kubelet | `cgroupDriver: cgroupfs` | the members run no systemd, which would have to be process 1, as under `unshare -pfm --mount-proc` |
| API server | a fixed token for the administrator | one `kubeconfig.yaml` serves for every run |
| containerd | `disable_apparmor = true` | no AppArmor |
| etcd, CoreDNS | 3.4.23 and 1.8.4, with probes and a `Corefile` to suit | Debian and conda-forge have no later ones |
| CNI | `bridge` and `portmap`, with a route to each machine's /24 | the members share a subnet |
| CNI | a tmpfs at `/var/lib/cni` | as on Linux, a power loss can leave an empty file there, after which containerd cannot stop that pod |

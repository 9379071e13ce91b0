# Leaving the cluster of shell scripts

**Problem.** The example's cluster ignored network policies, killed pods at a shutdown, and had an etcd that ended watches early. The table had none of those faults, but only the scripts
could add a node late, upgrade one, hit pods by label, or serve pytest. Every example, hunt and benchmark used the scripts. 59f76a03 is the last commit on which all of that stood.

## What the table gained

| need | chosen | not chosen, and why |
|---|---|---|
| A late node | `start`, which is a member's own key | Spares that a fault powers on would count from the install, as faults do. But they need a state of "never started" that no member has. |
| An upgrade | The seven programs of a further release, as files and as a second layer of its images | A whole second image doubles each result, and kubeadm replaces nothing else. |
| The real control plane's images | Archives that each node imports under kubeadm's names | The registry starts after the boot, so that images are no part of the boot's key. |
| Faults for pods | `lockstep-node` under a second name | The script needed a shell, `awk` and `shuf` in the test's image. |
| pytest | The machine's own `kubectl`, through `forward` | One inside the member `test` cannot read the test's files. |

**A release's images are imported at the first boot,** and not at the node's upgrade as the scripts did. kubeadm rolls kube-proxy out once the control plane is upgraded, when a worker still has its old release.

**The first control plane makes a cluster only if all others say that they have none,** so that a wiped one never makes a second. A late one cannot answer, so its silence now counts as none.
If every early control plane is wiped while a late one is cut off, a second cluster is made.

**Mirrors.** The plan had been to take `containerdConfigPatches` for registries as having no effect. But a mirror may be a member to which the test pushes, and the file does not show that.
So nodes really ask it, after the episode's registry. Any other setting is refused by its name. A mount in `/etc/containerd` is refused too, since its `hosts.toml` would hide the episode's registry.

## Kind files, with kind as the judge

kind 0.31 ran on 49 public files of 19 projects, against a stand-in for `docker` that kept what kind wrote. Each value of each node's kubeadm documents that the file had changed was compared with the table's, as were the nodes' names and ports.

| files | result |
|---|---|
| 35 | accepted, with all 187 values and 8 ports equal. Nine of them need a `version`, since they name a release that Lockstep lacks |
| 3 | invalid for kind too |
| 11 | refused by name: `enable_cdi` 3, a mount that is not there 3, `disableDefaultCNI` 2, a patch for `v1beta2` 2, IPv6 alone 1 |

They were not booted, and mounts were not compared. Two have patches only for `v1beta4`, which kind passes over for 1.34 and the table applies.

## The move

- `pods.py` keeps every timer. It now asserts that its fork comes after its held connection, which its last check needs and nothing had checked.
- Its two branches took 2m31s on the table and 3m05s on the scripts, once each on crowded cores. So the longest test has not grown.
- `suite.py` makes the same draws from a seed. Its two times of forking became two times at which the work begins, and the idle balancer of one shape is gone. Its figures cannot be compared with earlier ones.
- A copy of the scripts from 0ff946fc passed `pods.toml`. No test boots one any more. What they alone used is the plugin `bridge`, which the test of nodes now runs once, and filters on a bridge, for which `netfilter_nft.c` has Linux as its judge.

`node-image --programs` was run with containerd 1.6, Debian 12's runc, and the scheduler and `kubectl` of 1.33.4. Each reported its own version, in a cluster that also had two system images and a late control plane.
The real images of `registry.k8s.io` could not be reached, so only stand-ins were tried.

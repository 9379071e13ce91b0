# What a Kubernetes episode need not do

**Problem.** The suite written with `[kubernetes]` was to run 1.6 times as fast as 0ff946fc's, and a cold boot to take 0.7 of that one's time. The engine could give 1.1 to 1.2, so the rest had to be work that is left out.
**This part gave about 0.9 of a boot, and by arithmetic 1.04 to 1.15 of a suite, so both are far off.** The cluster is stock, and nearly all of its time is Kubernetes' own.

All figures are from a 32-vCPU Xeon VM at a load of 60 to 100. Variants ran at the same time on one core, and their CPU time was counted. Like variants differ by about 3% so.

## The profile

Percentages of `cpu-clock` samples, by process with its kernels' work, one run each. Both clusters ran on the same build. A boot is the first 60 s of one control plane and six workers, and a branch is the rest of `e006-volumes` of seed 13.

| | boot: scripts | boot: table, before | branch: scripts | branch: table, after |
|---|---|---|---|---|
| CPU seconds | 59 | 58 | 97 | 94 |
| API server, etcd, controller manager and scheduler | 33.4 | 32.3 | 41.0 | 39.1 |
| kubelets | 17.2 | 13.5 | 30.6 | 29.3 |
| containerd, shims and runc | 11.2 | 16.4 | 16.9 | 14.7 |
| kube-proxy and `iptables` | 6.6 | 7.1 | 1.2 | 1.7 |
| kubeadm | 6.4 | 5.2 | | |
| `kubectl` | 15.8 | 0 | 1.8 | 1.7 |
| `ctr`, CoreDNS and `lockstep-node` | 1.9 | 5.1 | 1.6 | 1.6 |
| the agent and the command | 4.4 | 17.6 | 5.2 | 9.8 |

The table had already dropped the scripts' `kubectl`. Its 17.6 is the nodes' image being packed and unpacked, of which about 7 was a one-time extraction of the tools that this run happened to include. Its 9.8 is a Python that nobody had asked for, as below.
`lockstep-node` has 0.2% of a branch, so there was no polling of ours to take out.

## Levers

| lever | its own gain | basis |
|---|---|---|
| Workers take their images' names from a control plane, which saves each four starts of large programs. They also start containerd only then, run `nft` once less, and have narrower watches | 1.04 and 1.06 of a boot | two rounds against aad84e86 |
| The suite's waits before its tests are steps, which episodes share | 1.03 of the suite | computed: 11 s of a small cluster's calm and 41 s of a large one's, for five episodes in six. 0ff946fc's `fork_at` had this already |
| The suite uses the system's Python, as 0ff946fc's did | 20 s before the first boot, and 3 s for each tree of the test's files | two profiles. The shell's was one of pyenv, with 640 MB of packages. A user whose Python is that large still pays this |
| The suite's workers have one CPU again | 1.01 of a boot, which is noise | one round |
| CoreDNS is restarted only while its pods share a node, and with no `kubectl` | not measured | It saves at most one rollout in a boot of three control planes |
| `keys = "ecdsa"`, which is off and counts towards no target | 1.04 of a boot | one round. The kubelets' and the control plane's own serving keys stay RSA |

With the first and the fourth, and with no change to the engine, these are the boot's CPU seconds against 0ff946fc's scripts on that release:

| | 0ff946fc | the table | ratio |
|---|---|---|---|
| the image has been unpacked before, as the scripts' programs always have | 79.3, 48.8, 47.0 | 73.5, 43.6, 42.6 | 0.93, 0.89, 0.91 |
| all caches are empty but for the built image | 53.1, 51.3 | 50.3, 48.7 | 0.95, 0.95 |

The first of those rounds had five clusters on its core. The whole of `e006-volumes` took 164 s with the scripts and 168 s with the table, which still had the large Python then.

One suite of ten files, of the new seed 41, ran at the same time as 0ff946fc's on three cores. All verdicts were right in both. The table's took 1,628 CPU seconds and four boots, and the scripts' 1,653 and six.
That is 1.02, but the table's ran one episode twice, since the crowded host could not start a process. No suite of 96 was run.

## Why sharing the boots gains little on 32 cores

This is arithmetic, from boots of 42 and 92 s and branches of 60 and 131 s. The scripts' suite of 96 boots 24 times, and the table's four times. That is 13% less work, and so 1.15 on few cores or for a large suite.
But on 32 cores those 20 boots ran on cores that had nothing else to do. Every episode of the table waits for one of four boots, while 28 cores idle. The time is then the small boot and the branches' share, 291 s, against 302.
And no schedule beats the large boot and one large branch, 223 s, which is 1.35. So for a suite of this size the lever is how long one boot takes. Only several cores for a boot would shorten that much, and charges would then depend on them.

## How the two suites differ

The seeds give the same shapes, kinds, victims, counts and cluster times of faults. Every episode lasts 540 s, and the drivers differ only in their image's name.

| | 0ff946fc's scripts | the table |
|---|---|---|
| containerd, etcd | 1.6, 3.4 | 1.7, 3.5 |
| a pod's link | `bridge` | `ptp`, and a plugin that enforces policies |
| volumes | eight made beforehand on each worker | made when claimed |
| the workload's image | busybox | a small Debian, with the same `httpd` |
| members | eight | nine, or eight with five workers: there is a registry, which idles. The shape with five workers has no needless balancer |
| the sixth that has no branch | the driver begins as soon as the cluster is ready, at about 30 or 50 s | it begins at 60 or 90 s, so its pods live 30 to 40 s less |
| a failed episode | ends | also collects pods' logs and objects, in a fork |
| before the clock starts | programs and images are installed and unpacked under `/usr/local` | the nodes' image is built, and is packed and unpacked on the clock |

### An audit of the comparison

A second reader wrote both suites' 96 files for the seeds 1, 13 and 41, and compared them key by key. Shapes, settings, victims, faults and their cluster times, and the end at 540 s are equal, and so are the drivers' checks and the nodes' CPUs and memory.
Neither cluster changes a timer of Kubernetes. The table's suite does less in these ways:

| less | size | why it stays |
|---|---|---|
| A third of the episodes, those with five workers, have no HAProxy. With the scripts it carried all traffic to the API server, and checked it every 2 s | 2 to 3% of such an episode, and so under 1% of the suite. That is one pair of runs of the scripts on one core, with 51.2 and 49.8 busy seconds | The table has a balancer only for several control planes |
| The sixth with no branch start their work 30 to 40 s later | Not measured. It is the pods' cost for about 1% of the suite's cluster time | A test cannot start before 60 or 90 s |
| That sixth shares a boot, where each had its own | Most of the 13% above | It is what the table is for. It is less work, and no faster engine |
| kubeadm skips its preflight checks, and uploads no certificates | Not measured apart | The first is as in kind |
| Nodes import no archives of images, and make no volumes beforehand. No `kubectl` polls for readiness | In the boot's profile above | It is the table's own way to boot |
| CoreDNS is restarted at most as often, and has kubeadm's cache, which the scripts' had not | Not measured | The same |
| The kubelet's collection of images is off | Not measured. It ran every five minutes, and found nothing to do | The cluster's own images could not be pulled again |

It does more in these: the registry, a `lockstep-node` with its watches on each node, graceful shutdown's D-Bus, packing the image on the clock, and a fork for each failure's evidence.
So a ratio of the two suites is one of two products on the same scenarios. Allow about 1% for the first two rows, and do not read it as the engine's gain.

**The suite of aad84e86 is no baseline for this one.** Its workers had two CPUs and 4 GiB, each test waited for its start by itself, and it sent the shell's Python along. A ratio against it would count those edits of the benchmark as gains.

**`cold_boot.py` was not a fair comparison, and now is.** At 0ff946fc it ran 120 s of cluster time, and with the table only 90 s, with larger workers. It has the 120 s and the earlier sizes again. No figure in this file came from it.

## Large clusters

| cost | was | is |
|---|---|---|
| pods | Every node watched all pods, and sorted them at each change | It watches its own, until the cluster has had a policy |
| nodes | Every change of any node had each node work out all routes | Only a change of an address or a subnet does. Each node still hears of all, as kind's agent does, and has a route to each |
| readiness | The test compared each node with all nodes and pods, at each change | Two sets |
| subnets | A /16 has room for 256 nodes, and the rest would never have got ready | It grows, and one that is too small is refused |
| joins | All at once | A hundred at once, and then five a second |

Seventy nodes joined in 15 s of cluster time with no retry, and an earlier trial had 179 ready after 45 s, which is where the five comes from. No cluster of over 100 has been run with it.
`lockstep-node` had 2% of the guests' time in 100 s of that boot. Every node still watches all claims and volumes.

`hundred-nodes.toml` was run with 70 nodes, 56 of them in the large zone, and one pod on each worker. On one core its boot and install took 412 s, and its branches 343, 547 and 569 s for ten minutes.

| lost | gaps between taints, in seconds |
|---|---|
| all 13 of a zone | 20, and then 10 or 11 |
| 34 of 57 | 10, 105, and then 100 |
| 8 of 13 | 10, and then no more taints |

The first two taints come at the normal rate, since nodes turn unready over 10 s and the zone is not yet known to be in trouble.

**At full size the example does not finish.** One run of `hundred-nodes.toml` at 860a8ce1 had one branch and 24 cores, with other work on the machine's other eight. It reached its fork after about seven minutes, against a target of five.
The fork then failed: "the host refused to start more processes". We infer that the cluster and its copy, at about 4,100 processes each, pass the sandbox's cap of 8,192.
The second attempt had come to 103 s of cluster time in 346 s when it was stopped, with its pods applied at 60 s. The machine's memory in use peaked at 27 GiB.

**It has since forked, and one branch has passed.** ad0431fe gives a large cluster 128 processes for each member. With that build and `cores = 16`, on a machine with a load of 60 to 220, the fork came after 17m38s, at 121 s of cluster time.
The branch that loses a whole zone passed, and took 50 minutes for its ten. We stopped the run there, so the other two branches have run only with 70 nodes. Both speed targets are missed, and these crowded times say little about by how much.

Our inference about the cap was probably wrong. The base run had 3,826 processes, so with its copy it had about 7,650, which is under 8,192. The shell of the failed run probably had `ulimit -u 8000`, which also counted other people's guests.
The higher cap stays, since the old one left this cluster a margin of only 7%.

## What was not done, or failed

| idea | result |
|---|---|
| A key `start = { test = "120s" }`, as the scripts' `fork_at` | Built, and dropped before it was run: each time would have been a boot of its own, ten for the suite. Steps that sleep share one. |
| Naming `/usr/bin/python3` as the test's command | No effect. A folder with a `.py` file brings the shell's Python, whatever the command is. |
| Stripping the image's programs | They have no debugging sections. |
| Ending the boot's stage when the cluster is ready | It would shorten the boot's figure by 30 s of calm, and the suite by nothing, since its tests begin at 60 s or later. |
| RSA keys that are made once | Public-key cryptography is 8% of a boot, but most of those keys are made by the kubelets and the control plane for themselves. Giving them ours would not be stock. |
| Each image stored once for all nodes | Not built. The suite pulls none. A node now drops the packed layers, as kind's does, which was not measured. |
| `kubectl` and `helm` only once in a result | Not built. It would save 125 of 380 MB. |

## What a tester found

Each case ran once, as a branch of one of two clusters with `keys = "ecdsa"`. One had three control planes.

| case | result |
|---|---|
| A cluster's first policy comes 0, 0.3 or 0.8 s after four pods, and four more follow it | Held. No later pod got a packet out, nor did those of a node that then lost power. The earlier ones were shut by their third try, and a pod that it did not select stayed open |
| A first policy names peers on another node, is deleted and made again, and a label changes | Held, each within 0.5 s |
| kubeadm is killed as a node joins, which has `readOnly` mounts in `/etc/kubernetes`, its `pki` and `/var/lib/kubelet` | Held. It joined, and the files were there and refused writes |
| A worker is wiped while the first control plane is off | Held. It joined, enforced the policy, and had its `readOnly` mount |
| A power loss at three times from 0 to 7 s after a pull | Held. The image's file had its checksum |
| A step with `inputs = []` | It ran, and did not see the test's files |
| The summary's hint, for three episodes that took 48 s | It said that two boots could be saved. With a `start`, they took one |
| Three episodes of the suite | They lasted 540 to 541 s, and their faults came within 0.2 s of their times |
| A rule of `make` that depends on a folder | **A false pass,** also without Kubernetes. It is a known issue. Uploads leave folders' times out so that an editor's scratch file costs no kept run. Dating all folders as newest would only move the stale file to rules whose target is a folder |
| The first policy comes 0.2 s after a control plane loses power | **The test hung** in its `kubectl exec`, so this policy's enforcement was not checked. It is a known issue, as below |

A replay of that hang showed one more connection from clients in HAProxy than it had to servers. With `on-marked-down shutdown-sessions`, HAProxy 3.0.11 never closes a client whose server it is still connecting to as it marks that server down.
The same program did so on Linux, with no guest. `timeout tunnel` with a short `timeout client`, `client-fin`, `server-fin`, `timeout queue` and `abortonclose` did not end it.
Without `shutdown-sessions` that client is served, but those that were connected to the lost server hang. A shorter `timeout connect` would only narrow the window, so the settings stay.

## The whole suite, on a quiet machine

`suite.py --seed 83` ran its 96 files from cold on a VM with 32 vCPUs of an EPYC, with 0ff946fc and 606b7d21 in turn. Every verdict was right, and no attempt was lost.
The third turn of the new build ran out of time, so it has **two runs and not three.** The first run of 0ff946fc waited 240 s for its host's CPUs, and the others at most 12 s.

| episodes an hour | first | second | third | the episodes' own seconds | cores busy |
|---|---|---|---|---|---|
| 0ff946fc | 832 | 1,035 | 1,092 | 12,331, 10,101, 9,465 | 93 to 94% |
| 606b7d21, on the same files | 1,131 | 1,222 | | 9,157, 8,109 | 90 to 94% |
| 606b7d21, with `[kubernetes]` | 1,090 | 1,069 | | 7,849, 7,742 | 75 to 78% |

**Both targets are missed.** On the same files the gain is 1.04 to 1.18 over the two undisturbed runs, against 1.2. The machine grew faster throughout, so that is not proven.
With `[kubernetes]` there is no gain, against 1.6, though the episodes take a fifth less time of their own.

Its runs took 317 and 323 s, where their work is 245 s on 32 cores. The cores were 3 to 54% busy for the first 40 s, while the command packed and four boots ran. They were under 30% busy for the last 40 to 60 s.
So the next gain is in those two ends. A boot could use the idle cores, and the last episodes could start earlier. Even with no idle core it would be about 1,400 an hour.

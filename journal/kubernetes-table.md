# A Kubernetes cluster as one table

**Problem.** Kubernetes was an example folder of shell scripts. To test one small operator took 17 copied files, root on Debian 12, renamed images and six runs.
With the table, that operator's failure test has an episode of six lines, and its images keep their names. It passed at its first run, in 1m56s from cold on a machine at a load of 100.

## Members with plans

The table could have become a part of the stored episode, as Compose's `service` did. Instead each member's command is `lockstep-node`, and a variable holds its plan as JSON.
So no stored format changed, a farm needs no upgrade, and a result replays with the very program and plans that it ran with. The price is that the command has to
recognise such members by that variable, in order to give them their files.

kubeadm's documents are written on the host, in `v1beta3` as kind's are. A kind file's patches are then plain merges, and can be refused before the boot.
Patches for `v1beta4` have lists of flags, which a plain merge would replace, node labels and all. They are merged as maps, and the documents converted afterwards.

## Which time faults count from

An episode that counts from `setup_complete` shares no boot, since a kept trunk needs a cluster time. An episode with a fixed `fork_at` shares it, but its user must guess when the
install ends, and a sweep breaks the install itself. Neither suits all, and the meaning of `at` cannot be changed later.

So faults count from the end of the install, which is the meaning that will last. An episode with no faults, branches or sweeps has no times to count, and gets a fixed `fork_at`
at which the registry and the test start. That covers suites that ask for their faults from inside. [Stages](stages.md) later served all episodes. One control plane and a worker are ready at about 30 s, and three at about 50 s.

## Keeping the boot with no `date`

A kept trunk serves only if no late member has a newer file, since that may be a certificate that is not valid yet. So the example needed a fixed `date`, with which
a certificate that is made outside is never valid.

The test now gets a copy of its files in which each has one fixed time, unless it may hold a credential, by the pattern that commands and variables were already checked with. A binary file
that is no program may be a key store, and keeps its time too. Images are not searched, which the manual says. The copy is found by a hash of all the contents, so it cannot be stale.

With a debug build, on the same crowded machine, a test of 18 s of cluster time took 10.6 s from the kept boot, where the boot alone takes 29 s.

**A wrong guess.** One run booted again with nothing changed, and the copies were suspected. It had been given no `--real-limit`, which is part of a prefix's key.

## Images

| way | why not |
|---|---|
| Import them into each node at its boot, as `kind load` does | An edit of an image then costs a boot, and `imagePullPolicy: Always` fails. |
| Debian's `docker-registry`, filled by `skopeo`, as in the example | It needs both on the host, and copies every layer once more. |
| 130 lines that serve the archives in place, as containerd's mirror of every registry | Chosen. |

A pod with `imagePullPolicy: Never`, as many that were written for kind have, would find nothing. Its node pulls the image while the CNI plugin holds the pod back, so the kubelet never sees it missing.

containerd 1.7 passes over a `hosts.toml` that has a `server` and no `[host]` table, and asks the real registry's name. That was the one mistake in the first run.

## A new pod and its policies

[The rules](network-policies.md) close unknown addresses while an isolated pod awaits its own. As the last CNI plugin, the node's program knows the address before the pod runs, and puts it into the pod's status itself.
A test of a pod's first packet then still failed, 2 times of 2: the status also said that the pod had no sandbox, which counts as awaiting. That is now cleared too.
The plugin also lists the namespace's policies once, and waits until the watch has them, since two watches keep no order between them.

## Addresses for load balancers

At first each control plane gave the first waiting Service the lowest free address (ab26f3bc). Two that had heard of different Services could give out the same one. That was seen in reading, and never in a run.
An address now ends as the Service's cluster IP does, which the API server has made unique, so no leader is needed.

## Names

CoreDNS forwards to the node's `resolv.conf`, whose server is on loopback. The example replaced the `Corefile` with a list of members, and answered SERVFAIL for any other name.
A relay of a dozen lines on the node's address keeps kubeadm's `Corefile`, and pods with `dnsPolicy: Default` work too.

## What was checked

Each was run once, with a debug build on four crowded cores.

| check | result |
|---|---|
| Kubernetes 1.20's conformance tests, as 16 branches with two workers and stand-in images | 302 of 311 pass, in 7m47s |
| That suite's NetworkPolicy tests | 30 pass. The four for SCTP that were run fail, since guests have none |
| All three nodes lose power 0, 1, ... 29 s after the install of an operator with three Redis pods | 30 of 30 recover, in under a minute |
| 33 public kind files, of eight projects | 15 are accepted, and were not booted. 18 are refused by name: nine for their release, three that kind's own tests hold invalid, two for a mount that is not there, and four for a key |
| As `nobody`, with 1.31.4: the image's build, a power loss within `kubeadm init` and within a join, crashes, and a reboot of the control plane | pass |
| Three control planes, of which the first is wiped, with a worker | all are ready two minutes later |
| The nodes' image and a pinned image, both from a registry | pass |
| `lockstep-node`'s share of ten calm minutes of three nodes | 6 of 5,015 ticks of the guests' CPU time. With the boot, 0.6 s of 94 s of real time |

**The check of power losses was wrong twice.** At first it waited one second for 13 pods, and timed out on pods that were ready. Then it looked a name up once, as soon as all pods were ready, and 4 of 14 runs failed.
A replay of one showed that the lookup came at 22 s, a second before the controller manager had its lease again, and that the same lookup worked later. CoreDNS had probably come back at another address, which nobody had yet published.
The check now tries again, which 7 of the 30 needed.

## Conformance

[`checks/conformance`](../checks/README.md) runs each test in a fork. In one run, on four crowded cores with a debug build, 302 of 311 conformance tests and all 28 of NetworkPolicy passed, in 17 minutes.
It leaves out tests with SCTP in their names, since guests have none. The suite is that of 1.20, and the cluster is 1.34.

| tests | cause |
|---|---|
| two of namespaces, two of service accounts | They time out waiting for a service account with a token's Secret, which Kubernetes no longer makes. That is inferred from where they wait |
| a CRD with a schema | It expects that `kubectl` accepts an unknown field, which is now refused |
| `kubectl version` | It expects the old format |
| the Events API | It patches an Event's message, which can no longer be changed |
| the Aggregator | It needs the sample API server's image, which is not built |
| a DaemonSet's rolling update | It finds no current revision. With 1.33.4 it finds one, so that is the gap in versions. It then fails later, since it counts a node's ended pod and its replacement as two that are unavailable |
| a DaemonSet's rollback, in some runs | It stops at "number of unavailable pods: 2 is greater than maxUnavailable: 1", the same count as in the row above. That its two pods are also an ended one and its replacement is inferred. It is not in `known-failures.txt` |

With a release build of 3f0ad323 on 32 quiet cores, the 311 took 122 s from cold, with the nodes' image built, and 301 passed. The boot took 26 s, and a test 5.0 s at the median, 12 s at the 90th percentile and 29 s at most.
The tests add up to 2,030 s, which is 63 s on 32 cores. So about 33 s went on neither: packing, the listing, the last tests and saving results.
Three runs of aad84e86, beside other work, took 153, 180 and 211 s, and 301 passed in each. The rollback test failed among them, so the script exited with 1.

None was run on Linux. CI has no sample, since the suite must first be compiled with an old Go, which takes minutes on several cores.

## What a tester found

Three bugs were mended: [a second cluster](bugs/wiped-control-plane-makes-a-second-cluster.md), [an upgrade that could not be run again](bugs/power-loss-in-an-upgrade-ends-the-control-plane.md) and [lost mounts](bugs/cut-first-boot-loses-a-nodes-mounts.md).
For the first, the exact rule would be the cluster's time against the late node's `start`, but a wiped guest has only its date, which faults can move. The balancer is there whenever a control plane is late, so it became the witness.

A write to a `readOnly` mount succeeded, in the node's own copy. That was [mended later](bugs/a-read-only-mount-could-be-written.md).

| tried, once each | result |
|---|---|
| A power loss 5 and 60 s into an upgrade, with all unflushed writes lost | the command works again |
| A wiped and a late worker after an upgrade from 1.33.4 | both join with the old kubelet and the new kube-proxy, and the wiped one upgrades again |
| `hit-pods` with labels or a namespace that match nothing, an unknown signal or action, or a signal for a pod on a dead node | exits with 1 |
| `hit-pods` with `kill`, `freeze` or `shutdown` for a node that is off | exits with 0, and the episode is incomplete |
| `isolate`, across a restart of the container, and `rejoin` | hold |
| One kind file with the rarer keys of several public ones: an audit policy and an admission file from mounts, dual stack with other subnets and nftables, `dnsDomain`, a JSON patch, a gate with its API, taints, reserved memory, and a host port | boots, and each that was looked at has its effect. It was compared with kind's manual, and not with a running kind |

`checks/main_job.py` passed its six episodes on the table, and then failed its comparison: two collections of one batch had different spare copies of uploads, which depend on the order of the downloads. It now leaves those out.

# Figures of earlier builds

This was the performance page at 159198b6, when it had grown to figures from a dozen builds. [The last table](#which-builds) has each one's commit.
[The page](../docs/reference/performance.md) has only the current release's figures. Those that it had between then and 0ff946fc are in two other notes:
[the suite, single episodes, forks and commands](cost-of-the-ledger-and-the-guards.md#the-whole-suite-at-d00713dd), and [farms of 6 and 20 hosts](many-machines.md).

Figures are for release builds, on cloud VMs with AMD EPYC processors: *the large VM* has 32 vCPUs, and *the small VMs* have 8. Their speeds drift
by up to a factor of two. [The suite](#a-suite-from-cold) and [the first table for one core](#one-core) are the latest. Unless [the last table](#which-builds) says otherwise, **every other figure is from before
[each step was checked against the host's clock](every-step-is-timed.md)**.
[`benches/`](../benches/README.md) has the scripts, and
`lockstep bench FILE --against OTHER_BINARY` times an episode of your own.

These episodes recur. The first three have eight members and cover 540 s.

| episode | what runs |
|---|---|
| etcd | Seven etcd 3.4 members, one of which is off for a minute, and a Python driver that writes once a second. [`examples/etcd`](../examples/etcd) is much the same. |
| Sentinel | Three Redis servers, three sentinels and two Python clients. The master is lost. |
| leases | A Python grantor and seven holders, which renew every 10 s. |
| kubeadm | Three control planes, two workers and HAProxy, with one CPU each and a relay in place of kube-proxy. After a fork at 240 s, the leading control plane loses power or is cut off, and comes back. [`control-planes.toml`](../examples/kubernetes/control-planes.toml) is similar. |
| the profile | [`examples/profile`](../examples/profile/profile.toml), whose eight members do a fixed amount of work. |

## A suite from cold

`suite.py --seed 12` makes 96 kubeadm episodes of eight members and nine minutes, in four shapes, each with its own driver's settings and fault times. They run as one command, with empty caches.
On a large VM that ran nothing else, three runs gave 968, 936 and 1,042 **episodes an hour**, and every verdict was right. 4f9a60a0 took turns with them on the same programs, and gave 686, 811 and 846.
That is 1.19 times by the medians. Each side's worst run had waited for the VM's host.

## One core

Each episode runs from its boot, in turns with 4f9a60a0 on one core of the large VM under load, by `interleave.py`. Figures are the median and range of three to eight races.

| episode | seconds | times as fast as 4f9a60a0 |
|---|---|---|
| etcd | 11.2 (9.8 to 13.4) | 1.19 (1.13 to 1.28) |
| Sentinel | 1.64 (1.50 to 1.88) | 1.13 (1.06 to 1.18) |
| [PostgreSQL under Patroni at 200 requests a second](../benches/guests/busy-database.toml) | 36 (34 to 39) | 1.39 (1.38 to 1.42) |
| an episode of the suite, importing its images, in one race | 106 | 1.12 |
| Nomad | 7.6 (6.9 to 9.2) | 1.12 (1.07 to 1.16) |
| ZooKeeper | 8.5 (8.1 to 10.1) | 1.02 (0.99 to 1.03) |
| Galera | 7.3 (6.3 to 11.8) | 0.98 (0.97 to 1.04) |
| RabbitMQ | 34 (22 to 36), under more load | 1.08 (1.06 to 1.09) |

These are older:

| episode | seconds |
|---|---|
| leases | 0.3 |
| [Kubernetes eviction](../examples/kubernetes/eviction.toml) | 7 to 10 |
| kubeadm's `power-loss`, with empty caches | 153 |

With 813 MB of new files, the command adds 2.4 to 2.9 s to the kubeadm episode, and 0.2 s once the farm has them.

### Where the time goes

By `perf record -e cpu-clock`, on the large VM under load:

| | the programs | the guest kernel | the host's kernel | the agent |
|---|---|---|---|---|
| etcd | 52% | 22% | 22% | 3% |
| an idle kubeadm cluster | 51% | 19% | 27% | 3% |

Warps themselves cost little. The cost is in turns: each lands in a process whose caches and TLB entries have gone cold, and
[exact timers and packets need them](twice-as-fast.md). [Packets that go from member to member](post.md) gain 1.15 times on etcd, 1.18 on
Sentinel and 1.85 on requests in a row. [Cheaper hand-offs](waiting-in-line.md) gain 1.13 on both, and less while other work shares the core.
[The kernel's profile](cheaper-turns.md) gains 2 to 8%. [Charging short work](short-work.md) costs
about 12% on etcd and Sentinel. Each new farm, such as that of a plain `lockstep run`, [searches the programs](telltales.md) once, which is 2 to 3% of a short episode.
`--slack 1ms` gains 9% on etcd, and a turn among sleepers takes 7 µs with 8 members and 24 µs with 250.

[Preemption](../docs/internals/time.md#long-bursts) costs a program that computes alone up to 1% of its CPU time in C or Python, 5% in Node and 4 to 8% in Java. One that is interrupted every 2 ms
loses 9 to 17% (`computing.py`). By its guest's clock, a program that chases pointers through a large heap has read up to 40% longer. [Splits](../docs/internals/time.md#short-bursts) cost kubeadm 3% and ZooKeeper 2% with `cpus = 2`.

## Booting once

Episodes that share a prefix start from [a kept trunk](../docs/how-to/fork.md#cached-base-runs). These gains are apart from those above, and need such a prefix.

**After an edit of its driver,** the kubeadm episode, with its `date` set, takes 19 s on a farm that stays up, where its first run took 129 s. With a driver that exits at once, the whole
command takes 0.43 s (0.38 to 0.48 in five edits), so the driver starts sooner than that. Both were on the large VM under load.

**Many files.** `shared_boots.py` makes copies of the kubeadm episode, each with a driver's file of its own and one of the two faults. Fifty ran as one command on 8 cores,
with empty caches, on a small VM that ran nothing else. Three runs took 394, 367 and 349 s, which is **456 to 516 an hour**.
The boot takes 64 to 97 s, and then every core is full. A `partition` branch takes 63 to 86 s, since [the API server that is cut off computes all the while](last-wave.md).

## Several cores for one cluster

A busy cluster [borrows idle cores](../docs/internals/warps.md#lanes). In *fanout*, seven Python members hash at once, make a call every 100 hashes, and exchange requests.
These are the seconds of every run, on a small VM that ran nothing else. The two sides of a row took turns.

| | one core | eight | gain of the median |
|---|---|---|---|
| fanout | 7.88, 7.65, 6.57, 9.38, 6.76 | 3.47, 2.94, 2.86, 3.08, 3.11 | **2.5** |
| the same with no calls | 9.82, 11.47, 10.44, 9.02, 9.03 | 4.85, 4.52, 4.96, 4.47, 4.53 | **2.2** |
| `control-planes.toml` up to its fork, by `cold_boot.py`, on the large VM with its other cores under load | 70.6, 67.4, 71.9 | 58.6, 61.2, 52.7 | **1.2** |

On the large VM, fanout gained 2.5 to 2.9. Its work [reads about a third longer](strides.md) side by side, as plain processes' does there, and its pause p99 is 0.15 to 0.7 ms.
4f9a60a0 took 84.8, 85.8 and 85.1 s for that boot on eight. kubeadm's members seldom compute together, so [its critical path](lanes-in-step.md#the-floor) allows about 1.35. A full host has no core to lend: 24 fanouts on 8 cores took 24.6 to 31.2 s in five runs. The median
episode's p99 was 60 to 104 µs. The worst episode's reached 2.8 ms.

## Against Shadow

Lockstep runs at its defaults, as `lockstep run FILE --repeat 8 --jobs 8`. The Shadow simulator (3.3.0) runs the same programs at its
fastest passing settings, a copy on each core. Each time is one wave of 8 episodes, with start-up and clean-up, and with files on tmpfs. They took turns: for three rounds on 8 cores of a 32-vCPU
Xeon VM (Emerald Rapids), where three other cores were busy, and for five on a small VM that ran nothing else. Seconds are the median and range.

| machine and build | episode | Shadow | Lockstep | ratio | by round | estimate for today |
|---|---|---|---|---|---|---|
| the Xeon, 4f9a60a0 | etcd | 36.8 (34.5 to 39.6) | 15.4 (15.4 to 16.6) | **2.4** | 2.4, 2.4, 2.2 | 1.8 |
| | Sentinel | 8.9 (7.1 to 9.2) | 2.5 (2.5 to 2.7) | **3.4** | 2.9, 3.4, 3.6 | 2.8 |
| the EPYC, f983824 | etcd | 96 (90 to 103) | 15.2 (11.5 to 18.7) | **6.3** | 5.1, 5.5, 8.9, 7.5, 6.5 | 4.7 |
| | Sentinel | 22.8 (21.3 to 24.1) | 2.34 (2.26 to 2.49) | **9.7** | 10.7, 10.2, 9.7, 9.0, 8.5 | 8.1 |

- The Xeon's ratio is the median round's, and the EPYC's is that of the medians.
- The last column was not measured. It divides by [the cost since 4f9a60a0](#one-core), so for the EPYC it leaves out [what was lost before that](cost-of-the-fixes.md).
- A wave is as slow as its slowest core. On leases, [the ratio](second-release-figures.md#against-shadow) was 2.3.
- Shadow traps `rdtsc` and `cpuid`, which is cheap on the Xeon and costly on the EPYC. On another EPYC VM, a changed build without those traps was 2.5 and 3.3 times as fast on these episodes.
- Shadow is deterministic. Its kill closes connections, where a power-off leaves silence. On etcd it may delay a packet by 33 ms.
- Shadow needed workarounds for etcd's restart and for Redis. It refuses static programs, and the Kubernetes API server crashes on it.

## Warps that cross hosts

**No pause that waits for another host can be shorter than the one-way delay to it.** So a network with a round trip of 2 ms rules out 1 ms at p99.
On one host, etcd's p99 is 10 to 25 µs. [The farm's table](#the-farm) has a real network.

Here five profiles with `spread = 4` share five cores of the large VM, which ran nothing else, by `cross_host.py --delay-us D profile`. These are
all runs. The VM waited long for its own host in the first two.

| one-way delay | pause p99, ms |
|---|---|
| 0.05 ms | 0.72, 0.66, 0.49 |
| 0.25 ms | 1.31, 0.59, 0.66 |
| 1 ms, twice in each run | 2.10, 2.36, 1.57, 1.31, 1.44, 1.31 |
| 1 ms, on four cores | 2.36, 2.62, 1.44 |
| 10 ms, one cluster | 12.6, 10.5, 10.5 |
| none: 300 clusters on 60 agents and all cores for 60 s, while 2,400 guests boot and exit (`crowd --with-boots`) | 0.85, 0.49, 0.66 |

- At 1 ms the profile ran at 84, 85, 56, 103, 78 and 91% of its speed on one host.
- The crowd's slow pauses come while it boots and ends, so over 10 s its p99 is 2.4 to 2.6 ms.
- The agents could raise their priority. [Without that](slow-pauses.md), a host with more clusters than cores has a p99 of 2 to 4 ms.
- Reported pauses are the top of a histogram's bucket, so they are up to an eighth high.

## The farm

These ran on 60 real hosts with 5 cores and 20 GiB each, and a controller with its embedded store. The hosts were VMs, whose traffic went through tunnels
on their own cores, with a round trip of at least 1 ms. Each figure is one run of `farm_load.py` or `shared_boots.py`, and every episode passed.

| | seconds | pause p99: the median episode's, and the worst |
|---|---|---|
| 900 etcd episodes, twice | 53.4 and 53.5 | 12 and 27 µs |
| 180 kubeadm files, on hosts that lack their 813 MB | 271 | |
| 600 kubeadm files on 59 hosts with no trunk, and one dies at peak load | 372, or **5,800 an hour** | |
| 300 profiles of 1,800 steps | 64 | 29 and 66 µs |
| the same at `--spread 4`, twice | 99 and 101 | 2.4 and 3.9 ms |
| 295 of those, and a host dies at peak load | 120 | 2.4 and 4.7 ms |
| 120 of those, on 58 hosts | 66 | 1.8 and 3.1 ms |

- The dead host cost five kubeadm episodes an attempt. The slowest episode took 235 s with its attempts, and the median 58 s.
- It cost 20 spread profiles an attempt. The slowest took 120 s, about 20 s more than with no fault.
- On a full farm, the median spread profile ran at 1.3 times real time, which is 53% of its 2.4 on one host. With 120 it ran at 1.8. [The journal](slow-pauses.md#on-sixty-machines) has what is known of the cause.

**The leader's ceiling,** by `mock-farm` on 32 cores of an EPYC, in single runs: 1,000 mock hosts of 32 cores, which run no guests, with 1,000,000 episodes in 5,000 batches and the store on a RAM disk.

| episodes | verdicts a second | places full | a batch's status, p99 | the leader's memory |
|---|---|---|---|---|
| 10 to 200 s, for ten minutes | 304 | 100% | 14 ms | 555 MiB |
| 1 to 11 s, for two minutes, on 24 cores | 5,165 | 96.6% | 41 ms | 949 MiB |

No host was fenced. With an earlier build, a killed leader cost 5.4 s at the second load, and 1,000 real agents were all back after 5.8 s. A temporary farm runs 535 to 947 tiny files a second (`tiny_files.py --files 5000`).

**Sweeps,** by `sweep.py` with 60 small VMs as hosts. One of 400 etcd branches took 2.8 to 2.9 s in three runs, and one of 10,000 took 21.9 s.
On the large VM, it took 4.5 and 4.8 s from the death of a trunk's host to its running branches' verdicts, of which 3 s is detection (`sweep.py --kill-after 4`).

**Takeovers,** by `takeover.py` on the large VM under load, take 4.08 to 4.17 s with 2 million verdicts. A stalled controller costs a command 3.8 to 4.0 s if it leads, and under 0.05 s if it does not.

`cold_hosts.py` gives each agent a link of limited rate. These are the seconds that a first wave loses to one whose hosts have its files, in single runs.

| files | link | 30 hosts | 60 hosts |
|---|---|---|---|
| 100 MB | 600 Mbit/s | 3.2, and 4.7 with one stalled | 6.6 |
| 100 MB | 150 Mbit/s | 9.1 | 10.9 |
| 400 MB | 2,400 Mbit/s | 8.5 | 4.0, with the VM nearly idle |

## Failures and the page

[`benches/morning.py`](../benches/morning.py) runs 100,000 real episodes, of which 3,034 failed from five causes, and one with a log of 1 GB in ten million writes. Each time is of a leader that has just started.
These are single runs of a debug build, on 2 cores of a busy machine.

| | a store in `tmpfs`, with views in Chromium |
|---|---|
| `lockstep failures`, which gives five groups | 0.15 s |
| the farm, or the list of batches | 0.08 s |
| the batch, its verdicts, or the history | 0.25 s at most |
| the log's end or start; its middle | 0.13 s; 0.30 s |
| a search of the log: its first answer; to its last line | 0.63 s; 4.5 s |

## Forks

These are by `fork.py`, on a small VM. A time runs from the Python client's request to the reply that the copy is running.
These leave out the [check of both sides](../docs/internals/sandbox.md#forks), which on a crowded host can double them.

| source | the first | median of the rest | a fresh copy's memory | its source's |
|---|---|---|---|---|
| seven etcd members and a writer | 32 ms | 11 ms | 7.8 MiB | 205 MiB |
| the same on four agents of that machine | 12 ms | 11 ms | 7.8 MiB | 196 MiB |
| Kubernetes eviction at 100 s | 43 ms | 13 ms | 6.5 MiB | 325 MiB |
| Kubernetes with real nodes and pods, on the large VM under heavy load | 145 ms | 53 ms | 16 MiB | 516 MiB |
| one member with 1 GB of memory | 18 ms | 20 ms | 2.3 MiB | 959 MiB |
| one member with 1 GB on its disk | 8 ms | 7 ms | 0.3 MiB | 954 MiB |

100 copies of the etcd cluster in one request take 1.0 s. Eight members boot and exit in 20 ms, and a guest takes 237 KiB beyond its
program's own (`one_host.py`).

**Snapshots,** by `snapshots.py` on 8 cores of the large VM while others were busy. `control-planes.toml` boots in 71 s, and is saved in 1.7 s, to 165 MiB. Three fresh farms started that file in 1.4 to 2.3 s, and its stored trunk in 1.2 to 1.6 s.
The next 30 s of a fork then took 6.9 to 7.5 s, against 9.4 to 10.4 for a fork of the cluster that booted.
A search on kubeadm across 8 agents (`farm_search.py`) got 221 branches a core-hour in its first ten minutes at 60a10b8a, and 176 at 4f9a60a0, in one run each on crowded cores.

## Replays

`replay.py` runs episodes and replays each run from its boot, with `--pcap`. None was reported as not replayable, and none differed.

| episodes | runs |
|---|---|
| The kernel's C tests and small clusters under drawn faults, 8,804 in all. Loops in C, Go, Java, Node and Python, on one CPU and on three, at least 100 times each. Every example, 16 of them at least 100 times. | 12,840 |
| the etcd, RabbitMQ, eviction, failover, pods and Helm examples, which brings each to at least 100 | 364 |
| the C tests, small clusters, etcd, Sentinel and leases, run on an EPYC of family 26 and replayed on one of family 25 | 79 |

The first two rows ran on large VMs. The costliest examples ran less often: the hunts `statefulset` 12 times and `kubelet` 8, `control-planes` 8, and the profile twice.
[The outside check](independent-check.md) replayed 146 runs across real hosts that were installed differently, and [nine ran on Linux 6.1](stand-ins.md).

## Searches

Each ran once with `--jobs 2`, on the large VM under heavy load.
[The journal](trunks-along-recordings.md) has the method. Most of a search's time is the programs' own, as when a killed member starts again.

| | figure |
|---|---|
| branches a core-hour: ZooKeeper with three faults | 2,472 |
| the RabbitMQ example; with another seed, under more load | about 950; 304 |
| ZooKeeper to 90 s, with one freeze or partition | 7,419 |
| seconds to shrink five faults to one: ZooKeeper | 14 |
| RabbitMQ | 47 |

`search.py` finds bugs planted in four programs. *Depth* is the number of faults that a bug needs. These are median core-seconds
over three seeds, on the large VM under heavy load. [The journal](search.md) has the branch counts, and [the real hunts](real-hunts.md) their costs.

| | `store` | `jobs` | `shards` | `spool` |
|---|---|---|---|---|
| a blind sweep, for each failure of depth 1 | 2.9 | 1.1 | 1.0 | 5.9 |
| a search, depth 1 | 3.8 | 2.2 | 2.6 | 3.3 |
| depth 4 | 45 | 28 | 38 | 63 |
| depth 6 | 81 | 47 | 70 | 383, and one search in three found nothing |

Blind sweeps found nothing of depth 3 in 10,000 branches and 1,148 core-seconds. The search was not tuned to `shards`.

## What guests' clocks read

`jobs.py` times jobs by a guest's clock, and divides by their time on Linux. Each figure is a median of five pairs, and these are their ranges over three runs, on the large VM with nothing else running.
With `--hog`, another program takes the guest's core every 100 µs.

| job | C | Go | Java | Python |
|---|---|---|---|---|
| recurring, 100 and 300 µs | 1.00 to 1.01 | 1.00 to 1.01 | 1.00 | **0.55 to 0.79** |
| recurring, 1 and 3 ms | 1.00 | 1.01 to 1.02 | 0.99 to 1.01 | 0.84 to 1.03 |
| 10 ms to 1 s | 1.00 to 1.01 | 0.99 to 1.01 | 1.00 to 1.01 | 0.94 to 1.04 |
| 10 s, one pair a run | 1.01 | 0.99 | 1.00 to 1.01 | 0.97 to 1.03 |
| lone and ending in a write, 100 µs | 0.87 to 0.88 | 0.80 to 0.82 | **0.57 to 0.62** | **0.50 to 0.53** |
| the same, 1 ms | 0.97 to 0.99 | 0.95 to 0.97 | 0.91 to 0.94 | **0.63 to 0.78** |
| with `--hog`, recurring, 1 to 100 ms | 1.11 to 1.16 | 0.99 to 1.14 | 1.10 to 1.18 | 0.99 to 1.16 |

The bold ones miss Linux's time by over a quarter, in some runs or all. That is [a known issue](bugs/short-job-after-a-sleep-reads-short.md): a warp keeps the core warm, where a real sleep does not.

`turns.py` finds timers 0.1 µs late at p99, and at most 52 µs late beside members that never stop computing.
Packets take 250 to 370 µs, with a median of 276. [The network's page](../docs/internals/network.md#how-fast-tcp-is) compares TCP transfers with Linux's.

`call_costs.py` does the same for loops of system calls, on a small VM:

| loop | ratio |
|---|---|
| `stat`, opening, `poll`, small messages through pipes and sockets, `getrandom`, threads | 0.63 to 0.96 |
| creating, removing and renaming files | 1.4 to 1.5 |
| writing and reading a file | 2.2 |
| 32 KiB through a pipe | 0.30 |

## CPython's and Go's tests

`conformance.py` runs Debian 12's `libpython3.11-testsuite` and Go 1.26.3's tests. **5,674 of the 5,681 cases that pass on plain Linux passed in a
guest.** A case that is skipped only in the guest counts as a miss, and a Go case is a top-level test.

| suite | pass in a guest | pass on Linux | misses |
|---|---|---|---|
| CPython: time, select, poll, epoll, selectors, socket, signal, threading, subprocess, os, posix, fcntl, mmap, asyncio, multiprocessing | 4,985 | 4,989 | VSOCK |
| Go: `time`, `net`, `os`, `os/signal`, `os/exec` | 689 | 692 | raw IP sockets; `/dev/net/tun`; running `strace` |

On Linux the tests run in user and network namespaces with one user and only loopback, so cases that need a second user or an outside host are not counted.

Of the Linux Test Project's system call programs (its commit 695827725), 780 pass on Linux 7.3 as `nobody`. [760 pass in a guest](../docs/internals/kernel.md#how-this-is-checked)
with 4 GiB (`ltp.py`).

## Commands

These are one run of `commands.py`, on a small VM. Each figure is a whole process, with its API calls to a local farm. The gigabyte is ten million lines.

| command | small | a million warps | 1 GB of output |
|---|---|---|---|
| `run`, with a temporary farm; on a farm | 47 ms; 24 ms | 1.4 s; 1.3 s | 6.0 s; 5.3 s |
| `logs DIR`; `logs ID` | 6 ms; 10 ms | 4 ms; 14 ms | 4.7 s; 9.8 s |
| `timeline DIR`; `timeline ID` | 6 ms; 10 ms | 4 ms; 9 ms | 2.3 s; 3.8 s |
| `warps` | 8 ms | 0.48 s | 8 ms |
| `fork`; `rm` of that fork | 9 ms; 8 ms | 17 ms; 9 ms | 10 ms; 0.76 s |
| `check`, `explain`, `status`, `pause`, `fault`, `exec`, `wait` | 4 to 8 ms | 4 to 11 ms | 5 to 9 ms |

A batch of 40,000 small episodes is accepted in 7 ms and runs on one agent in 49 s. `collect` then takes 2.4 s with `--brief --junit`, and 13 s with every
file. No command used more than 80 MiB. `logs --since` still reads the lines that it skips.

## Which builds

| figures | measured at |
|---|---|
| kubeadm on several cores | c75a9623 |
| the suite | cad9f01e |
| the first table for one core | efeb48b4 |
| against Shadow on the Xeon | 4f9a60a0 |
| slack and turns among sleepers, leases against Shadow, sweeps, forks, planted bugs, loops of system calls, CPython's and Go's tests, commands | 596ea74 |
| replays on another family of EPYC | 1b11ad0 |
| the last three rows of searches | eb010f2 |
| the Linux Test Project | 4fad41c |
| jobs by a guest's clock | f5121df |
| the leader's ceiling with long episodes | 16f0117d |
| failures and the page | faad8f11 |
| snapshots, and the leader's ceiling with short episodes | 8b8b0bcb |
| all others | [the builds that led up to a7cb0ad](third-release-figures.md) |

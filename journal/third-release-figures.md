# Figures for a7cb0ad, against 596ea74

[A later entry](earlier-figures.md) says what the episodes and machines are. Here, 596ea74 is the older build, and "now" is a build on the way to a7cb0ad.
That commit holds all of that work, so the other hashes after 82a61bc, here and elsewhere in the journal, name builds that the history does not have.

## One core

Each episode runs from its boot, and is timed from outside the command by `interleave.py`, where both builds share a core in turns of 100 ms. These compare
aafba9e with 596ea74, whose examples both ran, on the large VM under load. A gain is the median over the rounds. Two like builds differ by about 0.02.

| episode | rounds | gain |
|---|---|---|
| etcd, which takes 9 to 14 s | 6 | **1.12** (1.04 to 1.15) |
| Sentinel, 1.4 to 2.5 s | 8 | **1.19** (1.15 to 1.22) |
| leases, 0.3 s | 12 | **0.87** (0.79 to 1.23) |
| [100,000 requests in a row](../benches/guests/requests.toml) | 4 | **2.69** (2.66 to 2.74) |
| [Kubernetes eviction](../examples/kubernetes/eviction.toml), 7 to 10 s | 7 | **0.99** |
| kubeadm's `power-loss`, with empty caches: 153 s against 238 | 2 | **1.56** |
| ZooKeeper, `leader-loss` | 7 | **0.92**, and 0.75 in a series under heavier load |
| RabbitMQ, `power-loss` | 5 | **0.99** |
| NATS, `restart` | 15 | **1.11** |
| Patroni, `power-loss` | 5 | **0.94** |
| Galera, `power-loss` | 5 | **1.11** |
| Nomad, `power-loss` | 7 | **0.97** |

The last six have a geometric mean of 1.00. None is in the kernel's profile, and nothing was tuned to the last four.

On a first run, 596ea74 started the kubeadm episode again to learn about its programs, and packed its files slowly. That is nearly all of this row's gain. With 813 MB of
new files, the command adds 2.4 to 2.9 s to the episode, and 0.2 s once the farm has them.

### Where the time goes

By `perf record -e cpu-clock`, on the large VM under load:

| | the programs | the guest kernel | the host's kernel | the agent |
|---|---|---|---|---|
| etcd | 52% | 22% | 22% | 3% |
| an idle kubeadm cluster, at 2da5d16 | 51% | 19% | 27% | 3% |

Warps themselves cost little. The cost is in turns: each lands in a process whose caches and TLB entries have gone cold, and
[exact timers and packets need them](twice-as-fast.md). [Packets that go from member to member](post.md) gain 1.15 times on etcd, 1.18 on
Sentinel and 1.85 on requests in a row. [Cheaper hand-offs](waiting-in-line.md) gain 1.13 on both, and less while other work shares the core.
[The kernel's profile](cheaper-turns.md) gains 1 to 10%. [Charging short work](short-work.md) costs
about 12% on etcd and Sentinel. Each new farm, such as that of a plain `lockstep run`, [searches the programs](telltales.md) once, which is 2 to 3% of a short episode.
At 596ea74, `--slack 1ms` gained 9% on etcd, and a turn among sleepers took 7 µs with 8 members and 24 µs with 250.

[Preemption](../docs/internals/time.md#long-bursts) costs a program that computes alone up to 1% of its CPU time in C or Python, 5% in Node and 4 to 8% in Java. One that is interrupted every 2 ms
loses 9 to 17% (`computing.py`). [Splits](../docs/internals/time.md#short-bursts) cost kubeadm 3% and ZooKeeper 2% with `cpus = 2`.

## Booting once

Episodes that share a prefix start from [a kept trunk](../docs/how-to/fork.md#cached-base-runs). These gains are apart from those above, and need such a prefix.

**After an edit of its driver,** the kubeadm episode takes 19 s on a farm that stays up, where its first run took 129 s. With a driver that exits at once, the whole
command takes 0.43 s (0.38 to 0.48 in five edits), so the driver starts sooner than that. Both were on the large VM under load.

**Many files.** `shared_boots.py` makes copies of the kubeadm episode, each with a driver's file of its own and one of the two faults. Fifty ran as one command on 8 cores,
with empty caches. These are all runs. The builds did not take turns, so the VM's drift is in the gain.

| | 596ea74 | now | gain |
|---|---|---|---|
| forked at 240 s, on the large VM under load, at c486a7f | 877 s | 353 and 302 s | **2.5 and 2.9** |
| the same on a small VM that ran nothing else, at f983824 | | 394, 367 and 349 s, or **456 to 516 an hour** | |
| forked once it is ready, and lasting 540 s, on the large VM | 1,461 s | 739 s | under 2.0 |

The last row is not like for like: 596ea74 forked at 60 s, which was too early for eight of its episodes, and the new build at 75 s on a quieter VM.
The boot takes 64 to 97 s, and then every core is full. A `partition` branch takes 63 to 86 s, since [the API server that is cut off computes all the while](last-wave.md).

## Several cores for one cluster

Members that compute together borrow idle cores. In *fanout*, seven Python members hash at once, make a call every 100 hashes, and exchange requests.
These are the seconds of every run, at f983824 on a small VM that ran nothing else. The two sides of a row took turns.

| | one core | eight | gain of the median |
|---|---|---|---|
| fanout | 7.88, 7.65, 6.57, 9.38, 6.76 | 3.47, 2.94, 2.86, 3.08, 3.11 | **2.5** |
| the same with no calls | 9.82, 11.47, 10.44, 9.02, 9.03 | 4.85, 4.52, 4.96, 4.47, 4.53 | **2.2** |
| kubeadm's `power-loss`, with empty caches | 160, 135, 127 | 142, 133, 138 | none |

On the large VM, fanout gained 2.5 to 2.9. Its work [reads about a third longer](strides.md) side by side, as plain processes' does there, and its pause p99 is 0.15 to 0.7 ms.
kubeadm's members seldom compute together. A full host has no core to lend: 24 fanouts on 8 cores took 24.6 to 31.2 s in five runs, and 25.3 to 30.2 s at 596ea74. The median
episode's p99 was 60 to 104 µs, against 52 to 105. The worst episode's reached 2.8 ms, against 2.4.

## Against Shadow

Lockstep runs at its defaults, as `lockstep run FILE --repeat 8 --jobs 8`. The Shadow simulator (v3.3.0-199-gf1b2cacf2) runs the same programs at its
fastest passing settings, a copy on each core. Each time is one wave of 8 episodes, with start-up and clean-up, and with files on tmpfs. Shadow, f983824 and 596ea74 took turns
for five rounds on a small VM that ran nothing else. Seconds are the median and range.

| episode | Shadow | Lockstep | ratio | by round | 596ea74 | its ratio |
|---|---|---|---|---|---|---|
| etcd | 96 (90 to 103) | 15.2 (11.5 to 18.7) | **6.3** | 5.1, 5.5, 8.9, 7.5, 6.5 | 16.8 (14.5 to 19.7) | 5.7 |
| Sentinel | 22.8 (21.3 to 24.1) | 2.34 (2.26 to 2.49) | **9.7** | 10.7, 10.2, 9.7, 9.0, 8.5 | 2.87 (2.25 to 2.93) | 7.9 |

- A wave is as slow as its slowest core. On leases, [596ea74's ratio](second-release-figures.md#against-shadow) was 2.3.
- Shadow traps `rdtsc` and `cpuid`, which is costly on a VM. On another EPYC VM, a changed build without those traps was 2.5 and 3.3 times as fast on these episodes.
- Shadow is deterministic. Its kill closes connections, where a power-off leaves silence. On etcd it may delay a packet by 33 ms.
- Shadow needed workarounds for etcd's restart and for Redis. It refuses static programs, and the Kubernetes API server crashes on it.

## Warps that cross hosts

**No pause that waits for another host can be shorter than the one-way delay to it.** So a network with a round trip of 2 ms rules out 1 ms at p99.
On one host, etcd's p99 is 10 to 25 µs. [The farm's table](#the-farm) has a real network.

Here five profiles with `spread = 4` share five cores of the large VM, which ran nothing else, by `cross_host.py --delay-us D profile`. These are
all runs of 6d37150 and of 596ea74, which took turns. The VM waited long for its own host in the first two of the new build's, and the first of the old one's.

| one-way delay | pause p99, ms | at 596ea74 |
|---|---|---|
| 0.05 ms | 0.72, 0.66, 0.49 | 7.9, 4.2, 4.2 |
| 0.25 ms | 1.31, 0.59, 0.66 | 7.3, 4.2, 4.2 |
| 1 ms, twice in each run | 2.10, 2.36, 1.57, 1.31, 1.44, 1.31 | 10.5, 8.4, 5.2, 5.2, 5.2, 5.2 |
| 1 ms, on four cores | 2.36, 2.62, 1.44 | 11.5, 7.3, 6.3 |
| 10 ms, one cluster | 12.6, 10.5, 10.5 | 21.0, 14.7, 10.5 |
| none: 300 clusters on 60 agents and all cores for 60 s, while 2,400 guests boot and exit (`crowd --with-boots`) | 0.85, 0.49, 0.66 | 0.59, 0.66 |

- At 1 ms the profile ran at 84, 85, 56, 103, 78 and 91% of its speed on one host, where 596ea74 had 46 to 65%.
- The crowd's slow pauses come while it boots and ends, so over 10 s its p99 is 2.4 to 2.6 ms.
- The agents could raise their priority. [Without that](slow-pauses.md), a host with more clusters than cores has a p99 of 2 to 4 ms.
- Reported pauses are the top of a histogram's bucket, so they are up to an eighth high.

## The farm

These ran at f983824 on 60 real hosts with 5 cores and 20 GiB each, and a controller with its embedded store. The hosts were VMs, whose traffic went through tunnels
on their own cores, with a round trip of at least 1 ms. The builds took turns. Each figure is one run of `farm_load.py` or `shared_boots.py`, and every episode passed.

| | seconds | at 596ea74 | pause p99: the median episode's, and the worst |
|---|---|---|---|
| 900 etcd episodes, twice | 53.4 and 53.5 | 60.2 and 60.2 | 12 and 27 µs; 18 and 41 at 596ea74 |
| 180 kubeadm files, on hosts that lack their 813 MB | 271 | 431 | |
| the same, on hosts that have them | | 299 | |
| 600 kubeadm files on 59 hosts with no trunk, and one dies at peak load | 372, or **5,800 an hour** | | |
| 300 profiles of 1,800 steps | 64 | | 29 and 66 µs |
| the same at `--spread 4`, twice | 99 and 101 | 134 and 129 | 2.4 and 3.9 ms; 7.3 and 9.4 at 596ea74 |
| 295 of those, and a host dies at peak load | 120 | | 2.4 and 4.7 ms |
| 120 of those, on 58 hosts | 66 | | 1.8 and 3.1 ms |

- 596ea74 ran kubeadm with `--spread 1` and three files for each host, since [more can stall it](small-hosts.md). That is one wave, whose end leaves cores idle, so it gives no fair ratio to the 600.
- The dead host cost five kubeadm episodes an attempt. The slowest episode took 235 s with its attempts, and the median 58 s.
- It cost 20 spread profiles an attempt. The slowest took 120 s, about 20 s more than with no fault.
- On a full farm, the median spread profile ran at 1.3 times real time, which is 53% of its 2.4 on one host. With 120 it ran at 1.8, and 596ea74's 300 at 1.0. [The journal](slow-pauses.md#on-sixty-machines) has what is known of the cause.

**Sweeps were measured at 596ea74, and not since,** by `sweep.py` with 60 small VMs as hosts. One of 400 etcd branches took 2.8 to 2.9 s in three runs, and one of 10,000 took 21.9 s.
On the large VM, that release took 4.5 and 4.8 s from the death of a trunk's host to its running branches' verdicts, of which 3 s is detection (`sweep.py --kill-after 4`).

The rest of this section is of the present design, on the large VM under load. A takeover with 10.9 million verdicts takes 4.06 to 4.35 s, with a development build
and an etcd of 146 MB, before [the log](../docs/internals/farm.md#the-log) (`takeover.py`). With the log it takes 4.08 to 4.17 s at 2 million, as without. A stalled controller costs a command 3.8 to 4.0 s if it leads, and under 0.05 s if it does not.

`cold_hosts.py` gives each agent a link of limited rate. These are the seconds that a first wave loses to one whose hosts have its files, in single runs.

| files | link | 596ea74, 30 hosts | 30 hosts | 60 hosts |
|---|---|---|---|---|
| 100 MB | 600 Mbit/s | 41.4 | 3.2, and 4.7 with one stalled | 6.6 |
| 100 MB | 150 Mbit/s | | 9.1 | 10.9 |
| 400 MB | 2,400 Mbit/s | | 8.5 | 4.0, at e2a3261 with the VM nearly idle |

## Searches

The builds ran side by side with `--jobs 2`, once each, on the large VM under heavy load. Differences under 20% are noise. The first two rows are of c486a7f, and the rest of eb010f2.
[The journal](trunks-along-recordings.md) has the method. Most of a search's time is the programs' own, as when a killed member starts again.

| | 596ea74 | now |
|---|---|---|
| branches a core-hour: ZooKeeper with three faults | 1,996 | 2,472 |
| the RabbitMQ example; with another seed, under more load | 672; 353 | about 950; 304 |
| ZooKeeper to 90 s, with one freeze or partition | 4,578 | 7,419 |
| seconds to shrink five faults to one: ZooKeeper | 50 | 14 |
| RabbitMQ | 155 | 47 |

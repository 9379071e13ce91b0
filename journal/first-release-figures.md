# Figures for 3e5d2b2

These runs were made for the first release, whose clock followed the host's. [The manual](../docs/reference/performance.md) has the current ones.

## Against Shadow

Lockstep runs at its defaults, as `taskset -c CORES lockstep run FILE --repeat N --jobs N`. The Shadow simulator (v3.3.0-199-gf1b2cacf2) runs
the same programs at its fastest passing settings, a copy on each core. Each time is one wave of `N` episodes on `N` cores, with start-up
and clean-up, and with files on tmpfs. The two take turns on the same cores, and every episode passed. Medians of three runs, or of nine for leases on the EPYC:

| cores | episode | Lockstep, seconds | Shadow, seconds | episodes an hour | ratio |
|---|---|---|---|---|---|
| 1 of an AMD EPYC | etcd | 10.2 (9.6 to 12.2) | 64.5 (64.3 to 72.5) | 354 | **6.3** |
| | Sentinel | 1.41 (1.32 to 1.48) | 14.6 (13.4 to 15.9) | 2,560 | **10.4** |
| | leases | 0.28 (0.27 to 0.41) | 0.60 (0.58 to 1.09) | 12,900 | **2.2** |
| 8 of an AMD EPYC | etcd | 13.1 (12.4 to 13.4) | 73.7 (65.4 to 76.1) | 2,190 | 5.6 |
| | Sentinel | 2.11 (1.94 to 2.23) | 16.2 (14.4 to 19.4) | 13,600 | 7.7 |
| | leases | 0.48 (0.42 to 0.52) | 0.91 (0.79 to 1.24) | 60,300 | 1.9 |
| 16 of an Intel Xeon | etcd | 11.2 (10.7 to 11.3) | 39.0 (38.4 to 39.2) | 5,120 | **3.5** |
| | Sentinel | 1.88 (1.85 to 1.93) | 9.65 (9.44 to 9.78) | 30,700 | **5.1** |
| | leases | 0.46 (0.44 to 0.49) | 0.71 (0.68 to 0.78) | 125,000 | **1.5** |

The EPYC figures are from three idle 8-vCPU VMs, and the Xeon's from a 32-vCPU VM with other work on its other cores. In reading them:

- Shadow traps `rdtsc` and `cpuid`, which is costly on a VM. On another EPYC VM, a changed build without those traps was 2.5, 3.3 and 1.9 times
  as fast on these three episodes.
- Shadow is deterministic, and Lockstep is not. Its kill closes connections, where a power-off leaves silence. On etcd it may delay a packet by 33 ms.
- Shadow needed workarounds for etcd's restart and for Redis. It refuses static programs, and the Kubernetes API server crashes on it.

## Where the time goes

Shares of CPU time on one core, by `perf record -e cpu-clock` on the Xeon:

| | etcd | Sentinel | leases |
|---|---|---|---|
| the programs' own code | 46% | 41% | 65% |
| the guest kernel | 24% | 23% | 5% |
| the host kernel, for guests | 20% | 21% | 18% |
| the agent's thread | 10% | 15% | 7% |

Warps themselves cost little. An etcd episode switches between members some 600,000 times, and each lands in a process whose caches and
TLB entries have gone cold. That is most of the last three rows, and part of the first. Leases is eight starts of Python, which take 185 ms on plain Linux.

## Against the plain barrier

Commit caf5ad6 has the first working design. These are three alternating runs of each on an idle 32-vCPU EPYC VM. The two etcd
episodes ran at once, on different cores. `lockstep bench FILE --against OTHER_BINARY` makes such a comparison.

| | caf5ad6 | 3e5d2b2 | idle time skipped | pause p99 |
|---|---|---|---|---|
| etcd on one core | 70 to 80 s | 13.4 to 15.8 s | 99.99% | 12 to 23 µs |
| Sentinel | 4.5 to 5.4 s | 2.3 to 2.4 s | over 99.99% | 27 to 31 µs |
| leases | 0.35 to 0.54 s | 0.33 to 0.47 s | over 99.99% | 18 to 45 µs |
| etcd with `--hosts 4 --spread 4` | 140 to 159 s | 21.9 to 26.7 s, or 20 to 25 times real time | | 90 to 98 µs |

## Other episodes

| episode | time | on |
|---|---|---|
| [Kubernetes eviction](../examples/kubernetes/eviction.toml), 540 s with its boot, on one core | **8.1 to 8.3 s** | the Xeon |
| [the profile](../examples/profile/profile.toml), which computes for 30% of 540 s | 170 s, or 3.2 times real time; the limit is 3.33 | the EPYC |
| the same with `--hosts 4 --spread 4` | 166 to 167 s | the EPYC |
| booting 8 members that exit at once: `benches/one_host.py boot` | medians of 18 to 26 ms in three series; at worst 29 ms | the EPYC |
| a guest's memory beyond its program's own: `memory` | 187 KiB | the Xeon |
| a simulated month of 52 million warps: `month` | steady at 16 MiB of memory and at most 64 MiB of disk | the Xeon |

`benches/one_host.py load` gives etcd 1,000 requests a second for 30 s, half of them writes, with a few hot keys. Everything shares one
core of the EPYC, and each figure is one run. Every run served all its requests at that rate, by its own clock.

| members | jump | `off` | plain Linux |
|---|---|---|---|
| 3 | 29.0 s, all of it CPU | 33.9 s; 30.9 s of CPU | 31.0 s; 28.4 s of CPU |
| 7 | 44.5 s, all of it CPU | 37.4 s; 36.7 s of CPU | 30.8 s, all of it CPU |

Seven members need more than one core. Plain Linux then lets them wait, and etcd answers with larger batches. Jump mode keeps their timers on
time by [holding the clock](../docs/internals/architecture.md), so they do the work of seven separate machines, and it is slower than `off`.

## The sandbox

`taskset -c 29 cargo bench -p lockstep-sandbox`, on one core of a shared 32-vCPU Intel Xeon VM under other load. The guest
is a probe that does nothing, so this is the sandbox's share alone.

| | median | p90 |
|---|---|---|
| an agent's first family, with its warden | 2.6 ms | 3.0 ms |
| a later family | 0.48 ms | 0.67 ms |
| starting 8 members | 5.1 ms | 5.8 ms |
| copying 8 members | 0.91 ms | 1.0 ms |

## How late timers are

[`time_waits.c`](../crates/cli/tests/guest/time_waits.c) with the arguments `3 21` waits 3 ms, 21 times, in each of 29 ways.
These are the lowest and highest of the ways' medians, on the same VM under other load, with a development build.

| | median lateness |
|---|---|
| a guest on one host, in jump mode | 0.7 to 1.7 µs |
| plain Linux | 32 to 112 µs; a socket's timeout, 9 ms |

Waits under 1 ms get Linux's default timer slack of 50 µs in a guest too.

## Files

`benches/disk.py`, with a release build on a shared 32-vCPU Intel Xeon VM under other load. Each figure is the calling
thread's mean CPU time over 16,384 calls, so a guest's flush leaves out the agent's share. Linux's goes to a real ext4 disk.

| | Linux | guest | guest that [tracks unflushed writes](../docs/internals/disk.md#flushes-and-power-loss) |
|---|---|---|---|
| `stat` of a file in the base | 0.41 µs | 0.34 µs | 0.34 µs |
| open and close | 0.74 µs | 0.29 µs | 0.28 µs |
| create and unlink | 6.6 µs | 0.81 µs | 0.88 µs |
| read 4 KiB | 1.1 µs | 1.2 µs | 1.1 µs |
| append 4 KiB and flush | 104 µs | 2.8 µs | 2.8 µs |
| overwrite 4 KiB and flush | 36 µs | 2.4 µs | 6.9 µs |

## The network

`benches/network.py` times two Python members on one core of a shared 32-vCPU Intel Xeon VM under
other load. The same script on plain Linux, over loopback and on one core, is beside it. Medians of 5 and 3 runs:

| | guests | Linux |
|---|---|---|
| a round trip of 100 bytes over TCP | 16.6 µs | 7.2 µs |
| a bulk transfer | 1,350 MB/s | 2,940 MB/s |

Each packet passes through the agent, so a round trip takes four switches between processes where Linux takes two.

## Threads and processes

[`benches/processes.py`](../benches/processes.py), on one core of a shared 32-vCPU Intel Xeon
VM under other load. Each figure is the middle one of three runs' medians, with a release build.

| | a guest | plain Linux |
|---|---|---|
| a futex round trip between two threads | 0.82 µs | 2.2 µs |
| starting and joining a thread | 6.4 µs | 13 µs |
| a signal, its handler and the return | 1.8 µs | 1.4 µs |
| fork and wait | 200 µs | 100 µs |
| fork, exec of `/bin/true` and wait | 1,000 µs | 700 µs |
| `posix_spawn` of `/bin/true` and wait | 960 µs | 640 µs |

## Commands

`benches/commands.py`, with a release build on a shared 32-vCPU Intel Xeon VM under other load. Each figure is a whole process, and
includes the API calls that it makes to a local farm. The small episode's are mostly medians of five runs, and the others single runs.
The gigabyte is ten million lines.

| command | small | a million warps | 1 GB of output |
|---|---|---|---|
| `run`, with a temporary farm | 19 ms | 0.41 s | 2.1 s |
| `run`, on a farm | 14 ms | 0.40 s | 2.9 s |
| `check`; `explain DIR` | 2 ms | 2 ms | 3 ms |
| `logs DIR` | 2 ms | 3 ms | 2.9 s |
| `logs ID` | 4 ms | 4 ms | 4.6 s |
| `logs ID --since` near the end: running; ended | 4 ms; 5 ms | 4 ms; 5 ms | 0.7 s; 1.7 s |
| `timeline DIR`; `timeline ID` | 2 ms; 4 ms | 2 ms; 4 ms | 1.8 s; 3.9 s |
| `warps` | 3 ms | 0.28 s | 5 ms |
| `start --until 5s` | 8 ms | 15 ms | 17 ms |
| `status`, `pause`, `fault`, `hold`, `exec`, `wait`, `explain ID` | 3 to 5 ms | 3 to 7 ms | 3 to 13 ms |
| `fork` | 5 ms | 8 ms | 21 ms |
| `rm` of that fork | 4 ms | 45 ms | 0.46 s |

| a batch of 40,000 small episodes | time |
|---|---|
| `run --detach` | 9 ms |
| running them all, on one agent | 54 s |
| `collect --brief --junit` afterwards | 2.2 s |
| `collect`, with every file | 13 s |
| `batches`, `status`, `cancel --delete` | 4 ms |

No command used more than 80 MiB. `logs --since` still reads the lines that it skips.

## Warps that cross hosts

Release builds on an otherwise idle 32-vCPU AMD EPYC VM, with all agents on that machine. Ranges are over three runs. Reported
pauses are the top of a histogram's bucket, so they are up to an eighth high.

When the etcd episode is [spread over four agents](#against-the-plain-barrier), about
one warp in five crosses hosts. The time beyond that of one host goes on those crossings, and on packets between hosts, during which
the clock runs at the stock rate.

`benches/cross_host.py crowd --seconds 20` runs 300 clusters of 8 at `spread = 4` on 60 agents, paced by slow flushes. Every
warp crosses hosts, and every cluster passed at its first attempt.

| | warps a second, each | pause p50 | p99 | p99.9 |
|---|---|---|---|---|
| all 300 running | 22 | 180 to 229 µs | **524, 590 and 1,704 µs** | 1.7 to 4.7 ms |
| `--stop-one`, stopped 0.5 s in every second: the 280 clusters not on that agent | 22 | 180 to 197 µs | **492, 524 and 721 µs** | 1.4 to 2.0 ms |
| the 20 clusters on it | 12 | 213 to 229 µs | 470 ms | 503 ms |
| `--with-boots`: also while all 2,400 guests boot and exit | 22 | 180 to 213 µs | 0.7 to 3.4 ms | 9 to 25 ms |

These pool all clusters' pauses. The worst single cluster's p99, out of about 440 warps, was 1.0 to 2.9 ms in the first row. In the round that gave
1,704 and 721 µs, the VM's cores waited 65 s in all for their host's, against 2 and 12 s in the other two.

`benches/cross_host.py shared` puts parts on cores that others keep busy. These are three runs on 8 cores of the Xeon VM, with other work on the rest.

| | warps a second, each | pause p50 | p99 |
|---|---|---|---|
| five profiles at `spread = 4`, which is as many parts to a core as 300 on 60 hosts | 60 | 61 to 74 µs | 1.2 ms |
| a ring of sleepers, with a spinning program on every core | 6,900 to 9,200 | 41 to 49 µs | 3.1 to 3.7 ms |

`benches/cross_host.py outside` checks the reported pauses. One cluster only sleeps, with its next timer always on another host,
and a separate process times each of 40,000 warps as it appears in the logs.

| | p50 | p99 |
|---|---|---|
| real time between warps, from outside | 30 to 55 µs | 109 to 178 µs |
| reported pause | 31 to 53 µs | 106 to 180 µs |

## Forks

`.venv/bin/python benches/fork.py`, on an otherwise idle 32-vCPU AMD EPYC VM. A time runs from the Python client's request to the reply
that the copy is running. Each is the median of one run of the benchmark, and three runs are given.

| source | time | a fresh copy's memory | its source's |
|---|---|---|---|
| seven etcd members and a writer, on one host | 9.1, 9.5, 10.5 ms | 7.1 MiB | 207 to 225 MiB |
| the same on four agents of that machine | 9.7, 10.3, 10.6 ms | 7.1 MiB | 197 to 215 MiB |
| 100 copies of it in one request, which then all run at once | 627, 705, 778 ms | | |
| one member with 1 GB of memory | 30, 33, 43 ms | 2.2 MiB | 959 MiB |
| one member with 1 GB on its disk | 519, 532, 550 ms | 954 MiB | 954 MiB |

The Kubernetes example at 100 s forks in 19 to 23 ms, and a copy takes 5.6 of its 320 MiB. That is from a 32-vCPU Intel Xeon VM under other load.
Members are copied side by side, so a fork is slower when no core is free: with 40 to 85 runnable threads there, etcd took 15 ms on one host
and 32 ms on four.

## Members that share a core

`benches/turns.py`, on the same EPYC VM. Eight members wake at one instant, compute briefly and send a packet. This is the worst member's
lateness in cluster time, in the middle one of three runs.

| | timers, median | p99 | packets, median | p99 |
|---|---|---|---|---|
| by themselves | 50 µs | 59 µs | 22 µs | 65 µs |
| beside two members that never stop computing | 55 µs | 65 µs | 25 µs | 54 µs |

## The farm

### On 60 machines

60 hosts, three controllers with an etcd member each, and one SeaweedFS S3 server, all cloud VMs, with TLS between them.
A host has 8 vCPUs of an AMD EPYC and 32 GiB, and their speeds differ by up to a factor of two. Ten hosts' dates were an
hour off. A TCP round trip between hosts, as the median of 30 pairs, took 1.3 ms at p50 and 3.1 ms at p99 under the
spread load below, and 2.1 and 3.7 ms when idle. Each row is one run of `benches/farm_load.py EPISODE --repeat N`, and
every episode passed at its first attempt.

| episode | at once | episodes a day | times real time: median, slowest | pause p99: median episode, worst |
|---|---|---|---|---|
| [profile](../examples/profile/profile.toml), `--jobs 300` | 300 | 155,000 | 3.29, 3.24 | 37 µs, 82 µs |
| the same, `--spread 4` | 300 | 122,000 | 2.66, 2.54 | 2.9 ms, 4.2 ms |
| seven etcd members and a driver, for nine minutes | 480 | 2,997,000 | 40, 23 | 15 µs, 33 µs |
| [Kubernetes eviction](../examples/kubernetes/eviction.toml) | 480 | 3,950,000 | 53, 29 | 29 µs, 66 µs |

The profile's rows are one wave of 300, from submission to the last verdict. The other two are the steady rate over the
last 60 and 55 s of runs of 90 and 75 s; counted from submission, they are 2,770,000 and 3,640,000.

These figures depend on the machines as much as on Lockstep. On another 60 VMs of the same size, the round trip under load was 3.0 ms at p50 and
8.7 ms at p99, and an etcd episode took 21 s in place of 13. That farm ran 2,040,000 etcd episodes a day (1,800,000 from submission), and a 60 s
profile at `--spread 4` ran at 2.2 times real time, with a p99 of 7 ms in the median episode.

Both networks rule out a cross-host pause of 1 ms at p99. `benches/cross_host.py hops --clusters 15 --warps 2400` ran on the second, beside that spread
profile, with all its pauses pooled:

| | pause p50 | the network's p50 | pause p99 | the network's p99 |
|---|---|---|---|---|
| one hop, against half a round trip | 1.4 ms | 1.5 ms | 5.8 ms | 4.4 ms |
| two hops, against a round trip | 3.1 ms | 3.0 ms | 10.5 ms | 8.7 ms |

The network's p99 was from 5 to 20 ms between different pairs, so that column is a rough guide. With all agents on one machine, the medians are 23 and 37 µs.

Forking the seven etcd members through this farm took 26 ms on one host and 31 ms on four, most of it round trips.

### While machines fail

5,400 etcd episodes ran on the same farm, beside 200 short profiles at `--spread 4`, 20 at a time. Within 100 s:

- two hosts lost power, two were paused (for 5 and 20 s), three were cut off for 20 s, and two were destroyed;
- a following controller was cut off, and another paused; the leader lost power, and the next leader was destroyed. Each
  took its etcd member with it.

| | |
|---|---|
| verdicts | 5,600 passes, one for each episode; 70 took a second attempt |
| etcd episodes a second, over the 120 s around the faults | 31.8, against 34.7 with no faults and no second batch |
| longest gaps in the verdicts that a caller got | three of 5 to 10 s, one for each controller that was lost, each followed by a catch-up |
| from first start to verdict, etcd episodes | p50 14 s, p99 27 s, most 48 s; with no faults 13, 20 and 23 s |

### Many agents on one machine

`benches/many_agents.py`: 1,000 agents and 5,000 clusters of one sleeping member, on the shared 32-vCPU VM with a load
average near 40 from other work. No host was lost and no cluster failed.

| | |
|---|---|
| from submission to launch, at 250 clusters a second | p50 under 10 ms, p99 under 50 ms, most under 200 ms |
| the same, with all 5,000 in one submission | 3.3 s for the last |
| a whole `lockstep run` of `sleep 0` through the full farm | p50 21 ms, p99 48 ms |
| the controller | 0.4 of a core, 82 MiB |
| the whole farm | 22,725 tasks, 4.3 GiB |

### The temporary farm

`lockstep run` of one member that runs `true` takes 22 ms on that VM, or 26 ms on one core, as the median of 100 with a
load average of 25. All but 3 or 4 ms of it is the farm starting and ending. No one part stands out: the largest is
loading the program three times, as the command, the agent and the sandbox.

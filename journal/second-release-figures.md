# Figures for 596ea74

These runs compared that release with the first, 3e5d2b2. [The manual](../docs/reference/performance.md) has the current figures, and [a later entry](earlier-figures.md) describes the machines and
the episodes. Its large VM is the one meant here, and "the VMs" are its small ones.

## One core

`taskset -c 3 lockstep run FILE`, with files on tmpfs. Seconds, as the median and range of all runs, which all passed.

| episode | runs | 3e5d2b2 | 596ea74 | ratio |
|---|---|---|---|---|
| etcd | 12, on three VMs | 17.9 (12.7 to 25.0) | 15.0 (12.2 to 17.7) | 1.2 |
| [Kubernetes eviction](../examples/kubernetes/eviction.toml), with its boot | 12, on three VMs | 13.9 (10.6 to 16.5) | 10.0 (7.6 to 13.6) | 1.4 |
| Sentinel | 5 | 1.79 (1.64 to 1.85) | 1.61 (1.56 to 2.22) | 1.1 |
| leases | 5 | 0.43 (0.42 to 0.64) | 0.40 (0.35 to 0.50) | 1.1 |
| 100,000 requests in a row between two members | 5 | 2.90 (2.31 to 3.06) | 3.05 (2.59 to 3.43) | 0.95 |
| etcd with `--hosts 4 --spread 4`, on four cores | 3 | 22.7 (21.1 to 22.7) | 15.5 (14.7 to 19.5) | 1.5 |
| [RabbitMQ](../examples/rabbitmq/rabbitmq.toml), `--branch power-loss`, on the large VM | 3 | 16.5 (14.9 to 16.7) | 13.1 (12.6 to 13.2) | 1.3 |
| 12 minutes of real pods, `--branch power-loss`, on the large VM | 3 | | 33.4 (32.7 to 38.1) | |

A warp pauses a cluster on one host for 5 µs at p50 and 11 to 14 µs at p99. `--slack 1ms` takes etcd from 12.7 to 11.6 s over six runs,
a gain of 9% where `explain` foretold 11 to 13%. At 10 ms `explain` is too hopeful: it foretold 24%, and the gain was 15%.

### Where the time goes

By `perf record -e cpu-clock`, etcd spends 41% in the programs' own code, 36% in the host's kernel, nearly all on switches, and 18% in the
guest kernel. For Kubernetes with real nodes those shares are 60%, 24% and 11%.

Warps themselves cost little. An etcd episode switches between members some 350,000 times, and each lands in a process whose caches and
TLB entries have gone cold. [Exact timers and packets need those turns](twice-as-fast.md). A turn among sleepers takes 7 µs with 8 members,
11 µs with 100 and 24 µs with 250, as the median of three runs of 200,000 turns.

**Slow cases.** Busy members on one host take turns, so four that only spin take four times their cluster time or more. Busy members on several hosts meet
once for each [lookahead](../docs/internals/time.md#lookahead): four of them took 20 s at `--spread 4`, and 5.9 s with `latency = "5ms"`.

## Against Shadow

Lockstep runs at its defaults, as `lockstep run FILE --repeat 8 --jobs 8`. The Shadow simulator (v3.3.0-199-gf1b2cacf2) runs the same programs at its
fastest passing settings, a copy on each core. Each time is one wave of 8 episodes on one of three VMs, with start-up and clean-up, and with files on tmpfs.

| episode | runs | Shadow, seconds | Lockstep, seconds | ratio | that of 3e5d2b2 |
|---|---|---|---|---|---|
| etcd | 3 | 97 (80 to 101) | 14.4 (12.6 to 16.8) | **6.7** | 6.5 |
| Sentinel | 9 | 21.5 (18.6 to 25.8) | 2.60 (2.04 to 2.83) | **8.3** | 7.9 |
| leases | 27 | 1.07 (0.82 to 1.91) | 0.46 (0.37 to 0.58) | **2.3** | 2.0 |

- Shadow traps `rdtsc` and `cpuid`, which is costly on a VM. On another EPYC VM, a changed build without those traps was 2.5, 3.3 and 1.9 times
  as fast on these three episodes. On an Intel Xeon VM, 3e5d2b2's ratios were 3.5, 5.1 and 1.5.
- Shadow's kill closes connections, where a power-off leaves silence. On etcd it may delay a packet by 33 ms.
- Shadow needed workarounds for etcd's restart and for Redis. It refuses static programs, and the Kubernetes API server crashes on it.

## The farm

60 of the VMs as hosts, and one more as the controller, with its embedded store. A round trip between them takes at least 2 ms. Each figure
is one run of `benches/farm_load.py` or `sweep.py`, from submission to the last verdict. Every episode passed at its first attempt.

| | 3e5d2b2 | 596ea74 |
|---|---|---|
| 1,920 etcd episodes, twice | 75.1 and 72.7 s | **59.5 and 59.3 s**, or 2.8 million a day |
| their pause p99: the median episode's, and the worst | 17 µs, 31 µs | 14 µs, 37 µs |
| 300 [profiles](../examples/profile/profile.toml) of 3,600 steps at once | 106 s; the median at 2.7 times real time | 106 s; 2.7 times |
| their pause p99 | 74 µs, 180 µs | 23 µs, 57 µs |
| the same at `--spread 4` | 168 s; 1.7 times | 172 s; 1.4 times |
| their pause p99 | 2.6 ms, 3.7 ms | 4.7 ms, 6.8 ms |
| a sweep of 400 etcd branches, three times | | 2.8 to 2.9 s, on 48 hosts |
| a sweep of 10,000 | | 21.9 s, on 60 |

The profile's work is fixed, and sets its limit. All 300 start within a millisecond, five to a host, so the last ones are those on the slowest host: the
hosts' medians are from 44 to 92 s. 3e5d2b2 counted waiting for a host as cluster time, which raises its multiple when spread. This network rules out a
cross-host pause of 1 ms at p99.

A search of [`store.toml`](../benches/planted/store.toml) ran 68,265 branches in a minute on 20 hosts, and 2,964, 3,502 and 4,313 on three single VMs.

These are from the large VM, under other load:

| | | script |
|---|---|---|
| CPU time of 100 nine-minute etcd branches | 357 s forked at 20 s; 200 s forked at their first faults | `sweep.py --long [--late]` |
| from the death of a trunk's host to its running branches' verdicts | 4.5 and 4.8 s, of which 3 s is detection | `sweep.py --kill-after 4` |
| a takeover with 10.9 million verdicts, on a default etcd of 214 MB | 3.95 to 4.18 s in five, with a development build | `takeover.py` |

## Warps that cross hosts

`benches/cross_host.py`, with all agents on one machine. Reported pauses are the top of a histogram's bucket, so they are up to an eighth high.

| | pause p50 | p99 |
|---|---|---|
| `outside`: a cluster whose next timer is always on another host | 31 µs | 180 µs |
| the same 40,000 warps, timed by another process as they appear in the logs | 31 µs | 182 µs |
| `crowd --seconds 15`: 300 clusters of 8 at `spread = 4` on 60 agents of the large VM, with 21 warps a second each | 229 µs | 1.0 ms |
| the same `--with-boots`, while all 2,400 guests boot and exit; two runs | 197 µs | 1.6 and 2.4 ms |

The crowd's rows pool all clusters' pauses. The worst single cluster's p99 was 14 to 21 ms.

## Replays

`benches/replay.py` runs episodes and replays each run with `--pcap`, on the VMs. A replay takes about as long as its run.

| episodes | runs | reported as not replayable | differed |
|---|---|---|---|
| the kernel's C tests, and small clusters under drawn faults | 10,368 | 144, all of one test whose loop cannot take a counter | 0 |
| the etcd, Kubernetes eviction and Sentinel examples | 100, 100 and 200 | 0 | 0 |

# What Lockstep costs large programs

## The problem

At 82a61bc, Kubernetes eviction ran at 0.95 times 596ea74's speed, ZooKeeper at 0.92 and RabbitMQ at 0.96, and a JVM that only computed lost 9 to 14%.
These are percentages of `perf` samples at that commit. All figures here are from one 32-vCPU EPYC VM, at a load of 40 to 200.

| | programs | guards and digests | `mincore` | page faults | reading the host's clock |
|---|---|---|---|---|---|
| eviction | 62 | 7 | 0 | 4 | 5 |
| ZooKeeper | 75 | under 1 | 2.5 | 3.5 | 2.5 |
| RabbitMQ | 64 | under 1 | under 1 | 5.5 | 6 |
| kubeadm, boot and one branch | 63 | 2 | 1.6 | 3.5 | 4.5 |

So no lever in memory management could gain more than a few percent. ZooKeeper and RabbitMQ were looked at, and are no longer a test of unseen systems.
NATS, Patroni, Galera and Nomad were not.

## Measuring memory

A JVM's compiler calls `sysinfo` all through its start, and a kubelet's `kubepods` group has a limit. Each look listed every page of every process, and
switched to each process to do so: 10,959 times in 140 s of an idle kubeadm cluster.

The host's count of faults was already in the `getrusage` that each look made. With no huge pages, it bounds growth. So since 8d4f34c a count stands until
faults and changed mappings could have moved it by a thirty-second, and a process that has not run is not visited. ZooKeeper's 847 counts became 231, `mincore`
fell from 2.0% of its samples to 0.3, and it gained 1.03 in six interleaved races.

The error is upward, so that what a program has just touched always shows. A kill still needs an exact count. So does free computing, since the
number of faults depends on the host.

## Guards cost more than digests

[The design](places.md) assumed that hashing was the cost, and guards the cure. Timed in eviction, for each MiB:

| hashing | guarding | lifting, 64 KiB at a fault, without the signal |
|---|---|---|
| 63 µs | 47 µs | 195 µs |

| option | outcome |
|---|---|
| Hash all that is resident, with no guards | Argued only. It would halve eviction's cost, but a sort would hash 110 MiB at each place. And guards are what find a tight loop's changing words, without which a replay traps in each round. |
| Guard only blocks whose hash has stopped changing | Argued only, and it has that second fault too. |
| Lift 256 KiB and 2 MiB where stores are dense (4a6c5e5) | Kept. With the next row, eviction's 19,640 faults became about 2,000, and their time went from 240 ms to 78. |
| End the leg at its first store to a fresh page (5b9bf69) | Kept. |

A page that is still guarded, or not resident, has not been written in this leg. So the first store to it is an exact point, which a replay finds by guarding
that one page. It needs no digest, no patch and no new guards, and it comes soonest in the programs whose digests are dearest. The price is that a thread may run 2 ms
further ahead. It ended about half of the API server's preempted legs. The three changes together gained 1.03 on eviction (1.02 to 1.05, six races).

The two fought at first. A JVM allocates 40 MB a second, so after a lift of 2 MiB it met no guard for 50 ms, and only 13 of 30 legs ended at a store. Faults that come
slowly now lift little, and 38 of 42 did. That rule first went by the wall clock, and so failed on a loaded host. This is CPU time over cluster time, for a JVM that is alone:

| | 82a61bc, one run | 5b9bf69, four | now, four |
|---|---|---|---|
| `TreeMap` | 1.10 | 1.07 to 1.10 | 1.03 to 1.04 |
| sort | 1.12 | 1.11 | 1.11 to 1.12 |

**The sort still misses its 5%.** It writes a range, and then rewrites ever smaller parts of it, so a fresh page seldom comes within 2 ms. Its timers ask for a place
about every 30 ms, and each covers some 15 MiB. Arming pages again at earlier faults would give it stores to stop at, with a chain of pages in the log. That was not built.

## What gained nothing

- **Longer turns.** We guessed that members which boot together now alternate so often that they empty each other's caches. But a `latency` of 5 ms left ZooKeeper
  at 0.92 of 596ea74 against 0.91, and RabbitMQ at 0.96 against 0.97. Nor does RabbitMQ spin more: side by side, its own code had 2% more samples, and the rest was the host's clock.
- **Huge pages at the first fault.** [The earlier trial](cheaper-turns.md#huge-pages) gave them late. `MADV_HUGEPAGE` on every anonymous mapping gave 1.01 on ZooKeeper, 0.99 on RabbitMQ and
  0.96 on eviction, in four, one and two races. A starting JVM had 6 MiB of its 30 in them. It was a change of three lines, and was not committed.
- **Faulting pages in together.** In a plain program a fault cost 2.6 to 2.9 µs, and `MADV_POPULATE_WRITE` 2.1 µs a page, so most of it is finding and clearing the page.
  For copies after a fork it was 4.0 to 4.3 µs against 3.7. That would save under 1%, and would show in resident sizes.
- **The agent's reading of `/proc`** is about 0.5%, and **forks and execs** under 1%. They were left.

The kubeadm episode's partition branch takes three times as long as its other one. The cut-off API server and its etcd go round a loop as fast as their CPU allows, so
making that loop's calls cheaper only adds rounds. Only work that is off the clock counts there: switches between host processes were 6%, `mincore` 1.6% and guards 1.3%.

## Where that leaves them

These are gains over 596ea74 by `interleave.py`, as medians, with the three builds on one core at a load of 20 to 90. aafba9e has these changes, many others and a new profile.

| | eviction | ZooKeeper | RabbitMQ | NATS | Patroni | Galera | Nomad | the six |
|---|---|---|---|---|---|---|---|---|
| races | 7 | 7 | 5 | 15 | 5 | 5 | 7 | |
| 82a61bc | 0.93 | 0.89 | 0.96 | 1.17 | 0.98 | 1.16 | 1.03 | 1.03 |
| aafba9e | 0.99 | 0.92 | 0.99 | 1.11 | 0.94 | 1.11 | 0.97 | 1.00 |

The aims were 1.15 and 1.2. In an earlier series, at a load of up to 100, the six gave 0.98 and ZooKeeper 0.75 (0.61 to 0.92). ZooKeeper's own code takes 6 to 12% more samples than
at 596ea74, and we did not find why. A first kubeadm run gained 1.56 on 596ea74 in two races, and 1.06 on 82a61bc in one. Alone, the JVM's `TreeMap` lost 4% and its sort 8%.

**The four that were held out got slower.** Three were profiled afterwards. The search of mapped code for telltales, which each `lockstep run` makes anew, is 2 to 3% of their samples.
They also spend 34 to 59% in the host's kernel, far more than the systems above: on switches, forks, mappings, page faults and, in Galera, 8% on trapped instructions such as `cpuid`. So "forks and execs
are under 1%" holds for Kubernetes, and not for them. That is the next place to look.

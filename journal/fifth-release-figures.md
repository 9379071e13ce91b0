# Figures for a29df731 and 0c2c8003, against 0ff946fc

These are all the runs behind [the performance page](../docs/reference/performance.md)'s suite, episodes, forks and commands. The suite's targets and the boot's are missed, no example is slower, and a Kubernetes cluster's snapshot is much larger.

Each part ran on a VM with 32 vCPUs of an EPYC and 128 GiB, which ran nothing else. The suite's had Linux 6.18. Each commit had its own release build and scripts. The commits took turns, the older first, with no warm-up.
The commits after these two change messages and fix bugs, and were not timed.

## The suite

`benches/suite.py --seed 157` ran its 96 files from cold. Nobody had tuned on that seed. The rows took turns in this order. All 864 verdicts were right, and no attempt was lost.

| | episodes an hour | the episodes' own seconds | cores busy, % |
|---|---|---|---|
| 0ff946fc | 906, 1,142, 1,099 | 10,191, 8,882, 9,191 | 83, 92, 92 |
| a29df731, with `[kubernetes]` and four boots | 1,312, 1,317, 1,359 | 7,182, 7,415, 7,143 | 86, 89, 89 |
| a29df731, on 0ff946fc's files | 1,225, 1,049, 1,197 | 7,460, 8,834, 7,714 | 83, 84, 84 |

The first run of 0ff946fc waited 346 s for its host's CPUs. No other turn waited over 16 s.

**With `[kubernetes]` the medians give 1.20, against a target of 1.6.** The two undisturbed turns gave 1.15 and 1.24, and every such run is faster than every run of 0ff946fc.
That is [a ratio of two clusters](kubernetes-speed.md#an-audit-of-the-comparison), and not the engine's gain. [Seed 83](kubernetes-speed.md#the-whole-suite-on-a-quiet-machine) gave no gain at 606b7d21, where the last 40 to 60 s had few cores busy. Here only the last 3 to 14 s had.
We did not find out whether the seed or the code made that difference, so **1.20 may be the better of two seeds.** The cores are still mostly idle for the first 30 s.

**On the same files the medians give 1.09, against a target of 1.2.** The undisturbed turns gave 0.92 and 1.09, so no gain is shown.
The new build's episodes took less time of their own, but each of its runs ended with 40 to 50 s in which at most a quarter of the cores worked. The undisturbed runs of 0ff946fc had no such tail, and its first run had. The cause was not traced.

## Episodes, forks and commands

`benches/figures.py` had 28 cores. Four more jobs had a core each beside it: `cold_boot.py --cores 1`, the two boots of 60 s, and the kubeadm episode on 0ff946fc's scripts. So both commits had the same neighbours, and used 1,470 to 1,584 s of CPU time in a turn.
The new commit's turns waited 13, 41 and 1 s for the host's CPUs, and the old one's 0, 0 and 4. The old commit's third turn was slow in every episode, which widens its ranges.

An episode is repeated for a minute, and its figure is the median of that. A ratio is the new median over the old, and is bold if the new median is outside the old range.
The new boot of 60 s is `benches/guests/kubernetes-boot.toml`. The old one has the same nodes from 0ff946fc's `suite.py`, and a driver that runs `true` at 60 s.

| seconds on one core | 0ff946fc | 0c2c8003 | ratio |
|---|---|---|---|
| nine minutes of kubeadm with six workers, each commit's own cluster | 100.3, 89.1, 108.8 | 88.8, 88.1, 87.3 | **0.88** |
| the same, both on 0ff946fc's scripts | 103.6, 95.5, 111.7 | 99.8, 98.8, 100.2 | 0.96 |
| its first 60 s, each commit's own cluster | 42.1, 39.2, 45.6 | 38.8, 35.6, 37.3 | **0.89** |
| the same, both on the scripts | 42.5, 39.5, 47.4 | 40.7, 38.1, 42.7 | 0.96 |
| the first 120 s of three control planes, by `cold_boot.py` | 80.4, 76.1, 87.0 | 75.1, 76.8, 75.8 | **0.94** |
| the same, with eight cores to use | 79.7, 83.7, 83.9 | 71.3, 72.9, 70.0 | **0.85** |
| PostgreSQL under Patroni | 52.6, 49.2, 60.2 | 46.8, 47.2, 49.7 | **0.90** |
| seven etcd members | 15.49, 13.19, 18.13 | 15.74, 13.93, 14.89 | 0.96 |
| Redis Sentinel | 2.81, 2.33, 3.14 | 2.90, 2.38, 2.66 | 0.95 |
| Kubernetes eviction | 11.13, 9.62, 12.94 | 11.18, 10.31, 12.03 | 1.00 |
| ZooKeeper | 9.22, 8.23, 10.39 | 8.52, 8.43, 9.21 | 0.92 |
| RabbitMQ | 24.56, 23.58, 31.35 | 23.95, 25.89, 24.96 | 1.02 |
| Galera | 7.48, 7.17, 8.46 | 7.60, 7.16, 7.62 | 1.02 |
| Nomad | 8.26, 7.78, 8.69 | 7.82, 7.61, 7.20 | **0.92** |
| leases | 0.400, 0.359, 0.438 | 0.382, 0.380, 0.369 | 0.95 |
| a warp's pause at p99 in `cold_boot.py`, µs | 18.4, 18.4, 20.5 | 16.4, 22.5, 18.4 | 1.00 |
| the same with eight cores, µs | 18.4, 18.4, 20.5 | 16.4, 18.4, 16.4 | **0.89** |

**The boot takes 0.89 of the time, against a target of 0.7.** No episode is slower by more than the noise.

| forks and snapshots | 0ff946fc | 0c2c8003 | ratio |
|---|---|---|---|
| `control-planes.toml`: its boot, to 120 s and to 90 s, s | 83.25, 79.53, 79.73 | 67.91, 62.56, 63.27 | **0.79** |
| a fork of it, s | 0.22, 0.19, 0.23 | 0.22, 0.22, 0.26 | 1.00 |
| its `save`, s | 1.93, 1.88, 1.81 | 2.50, 2.27, 2.44 | **1.30** |
| the file, MiB | 163, 163, 160 | 547, 547, 544 | **3.36** |
| `start` from the stored base run, s | 1.45, 1.49, 1.46 | 4.04, 4.34, 4.30 | **2.95** |
| `start` from the file on a new farm, s | 1.70, 1.65, 1.74 | 7.30, 9.23, 5.20 | **4.29** |
| a fork of the restored cluster, s | 0.17, 0.18, 0.17 | 0.17, 0.34, 0.15 | 1.00 |
| etcd: the first fork, ms | 50.5, 77.4, 71.5 | 56.0, 91.6, 88.7 | **1.24** |
| etcd: later forks, ms | 50.1, 47.7, 40.2 | 52.3, 44.6, 40.7 | 0.94 |
| etcd: a copy, MiB | 12.3, 13.3, 13.3 | 12.5, 13.4, 13.4 | **1.01** |
| etcd: its source, MiB | 204, 204, 204 | 225, 212, 212 | **1.04** |
| 1 GB of memory: the first fork, ms | 56.7, 60.3, 65.5 | 38.4, 53.0, 49.4 | **0.82** |
| 1 GB of memory: later forks, ms | 54.0, 59.2, 68.6 | 55.7, 50.3, 51.2 | **0.86** |
| 1 GB of memory: a copy, MiB | 3.2, 3.2, 3.2 | 3.5, 3.5, 3.5 | **1.09** |
| 1 GB of memory: its source, MiB | 960, 960, 960 | 962, 962, 962 | **1.00** |

**A Kubernetes cluster's saved file is 3.4 times as large, and takes 4.3 times as long to start.** Each commit ran its own `control-planes.toml`. The scripts' programs were installed on the host, and a saved file now contains the nodes' image.
We infer that the image is the difference, since it packs to [about 380 MiB](full-size.md#1-no-core-works-for-the-first-85-s). The times were not profiled, and the new build was not timed on the old cluster. A source's extra memory fits [the kernel's huge pages](first-touches.md).

| a small episode, ms | 0ff946fc | 0c2c8003 | ratio |
|---|---|---|---|
| `check` | 7.2, 7.1, 7.2 | 9.8, 6.8, 9.8 | **1.36** |
| `run` | 508.9, 114.9, 85.8 | 125.8, 121.2, 134.7 | 1.09 |
| `logs` | 7.9, 7.1, 7.0 | 8.1, 7.9, 8.8 | **1.14** |
| `explain` | 7.0, 6.9, 4.7 | 5.9, 6.1, 6.7 | 0.88 |
| `timeline` | 7.8, 7.3, 5.9 | 7.2, 7.2, 8.7 | 0.99 |
| `replay` | 127.6, 129.5, 100.9 | 128.3, 118.0, 133.8 | 1.01 |
| `status` | 9.1, 10.5, 8.5 | 10.4, 9.3, 8.3 | 1.02 |
| `save` | 53.7, 53.7, 46.6 | 72.1, 62.1, 55.2 | **1.16** |
| `fork` | 24.1, 33.0, 31.5 | 29.5, 31.4, 25.3 | 0.94 |
| `exec` | 16.0, 17.7, 16.0 | 16.9, 15.1, 13.8 | **0.94** |

| 1 GB of output, ms | 0ff946fc | 0c2c8003 | ratio |
|---|---|---|---|
| `check` | 7.4, 7.6, 6.8 | 8.1, 8.1, 7.3 | **1.09** |
| `run` | 7865, 4492, 3867 | 7570, 4274, 4436 | 0.99 |
| `logs` | 5142, 4443, 3826 | 5243, 3491, 3625 | **0.82** |
| `explain` | 7.6, 7.6, 7.9 | 17.6, 7.1, 7.9 | 1.04 |
| `timeline` | 2586, 2798, 2667 | 3041, 2001, 2862 | **1.07** |
| `replay` | 11318, 4590, 5387 | 9117, 4601, 4226 | 0.85 |
| `status` | 7.2, 7.7, 8.0 | 9.9, 11.3, 11.4 | **1.47** |
| `save` | 2530, 2423, 2136 | 2120, 2535, 2437 | 1.01 |
| `fork` | 25.7, 23.9, 33.7 | 41.7, 22.7, 29.9 | 1.16 |
| `exec` | 16.5, 14.2, 16.6 | 17.8, 16.7, 15.6 | **1.01** |

Each time of a command is one whole process. Apart from Kubernetes' snapshots, the bold losses are under 4 ms, except for the first fork of etcd above, a small `save`, and `timeline` of the gigabyte. The first two were slower in each turn, by 6 to 17 ms and by 8 to 18 ms. None was traced.

## Sixteen agents against one

`benches/time_spent.py local --hosts N --files 96 --seed 21` ran once each way at 0c2c8003, with its temporary folder in memory. All 192 verdicts were right, and no attempt was lost.

| | seconds | the limit | episodes an hour | boots | waits for the host's CPUs, s | the cores wait for files and boots; between episodes; with nothing left |
|---|---|---|---|---|---|---|
| 16 agents of 2 cores | 438 | 304 | 788 | 7 | 35 | 7.5%; 5.0%; 17.2% |
| one agent of 32 cores | 348 | 314 | 993 | 4 | 543 | 10.3%; 0.5%; 9.8% |

**The share is 0.79, against a target of 0.92,** and with seven boots where the shapes need four. The single agent's run was the disturbed one, so the true share may be lower.
Half of the sixteen agents had ended at 330 s, and the last two ended at 403 and 439 s. Each of those two was running a `writes` episode that took about 1.5 times as long as others of its shape, which is [the tail that twenty hosts had](whole-farm.md#where-the-time-went).
Both runs are slower than the suite above. They have another seed, another VM, and a farm that stays up, and we did not find out which of those matters.

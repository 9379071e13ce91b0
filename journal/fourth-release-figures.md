# Figures for 27ed8cc3, against 4f9a60a0

The performance page had come to hold [figures from a dozen builds](earlier-figures.md) and several kinds of machine, so that few could be compared.
Two commands then measured it: `benches/suite.py` and `benches/figures.py`. Each ran on an EPYC VM with 32 vCPUs and no other work, where the builds took turns, the older first. These are all the rounds.

## The suite

Nobody had tuned on seed 13. Both sides had 4f9a60a0's cluster, which imports its images on each machine. No attempt was lost.

| | 4f9a60a0 | 27ed8cc3 | gain in each round |
|---|---|---|---|
| episodes an hour | 589, 743, 826 | 1,075, 1,016, 1,129 | 1.83, 1.37, 1.37 |
| the host's CPU time, seconds | 13,324, 11,361, 11,162 | 9,899, 10,511, 9,368 | 1.35, 1.08, 1.19 |
| expected verdicts, of 288 | 287 | 288 | |
| cores busy | 73, 76, 83% | 96, 97, 96% | |
| waits for the VM's host, seconds | 263, 2, 1 | 9, 5, 2 | |

The medians give 1.45, but only because the first run was disturbed. We quote **1.37, which misses the target of 1.6.**
About half of it is busier cores, and that part depends on the seed: in its first two runs, 4f9a60a0 ended with a minute in which one core worked. [Seed 12](longest-first.md#on-32-cores) gave 1.19 at cad9f01e, so not all of the difference is the later work's.

The first run had [an unexpected verdict](counting-verdicts.md#kubeadm).

## One episode

Both sides had today's programs and cluster. An episode is repeated for a minute, and a figure is the median of that, in seconds.

| | 4f9a60a0 | 27ed8cc3 | gain in each round |
|---|---|---|---|
| [PostgreSQL under Patroni](../benches/guests/busy-database.toml), at 200 requests a second | 69.0, 65.3, 60.7 | 41.2, 47.6, 41.0 | 1.67, 1.37, 1.48 |
| [seven etcd members](../benches/guests/nine-minutes/etcd.toml) | 16.54, 22.34, 16.91 | 13.12, 15.80, 13.20 | 1.26, 1.41, 1.28 |
| [Redis Sentinel](../benches/guests/nine-minutes/sentinel.toml) | 2.499, 2.604, 2.333 | 2.297, 2.462, 2.033 | 1.09, 1.06, 1.15 |
| kubeadm with six workers, from the suite | 104.4, 108.6, 103.3 | 103.5, 105.0, 87.8 | 1.01, 1.03, 1.18 |
| Kubernetes eviction | 14.71, 15.28, 11.06 | 9.60, 10.86, 9.51 | 1.53, 1.41, 1.16 |
| Galera | 7.46, 7.83, 6.68 | 6.41, 7.12, 5.96 | 1.16, 1.10, 1.12 |
| RabbitMQ | 24.62, 27.33, 24.59 | 21.60, 25.22, 21.36 | 1.14, 1.08, 1.15 |
| Nomad | 8.36, 10.25, 7.60 | 8.21, 7.88, 6.87 | 1.02, 1.30, 1.11 |
| ZooKeeper | 8.53, 9.22, 8.12 | 7.75, 9.61, 8.51 | 1.10, 0.96, 0.95 |
| leases | 0.435, 0.469, 0.385 | 0.442, 0.468, 0.390 | 0.98, 1.00, 0.99 |
| `control-planes.toml` to its fork, on eight cores | 85.2, 87.1, 76.5 | 57.1, 62.4, 60.2 | 1.49, 1.40, 1.27 |
| its pause at p99, µs | 16, 14, 14 | 18, 23, 27 | |
| a fork of etcd, ms | 46, 54, 42 | 50, 46, 46 | |
| a small `run`, ms | 427, 109, 104 | 102, 108, 104 | |

For the first ten rows, the gains of the medians are 1.58, 1.28, 1.09, 1.01, 1.53, 1.16, 1.14, 1.06, 1.00 and 0.98.

**Every target is missed.** They were 1.7 for the first three, 1.5 for kubeadm, 1.3 for Galera, RabbitMQ, Nomad and ZooKeeper, and 2.2 for the boot, with no worse a pause. On one core, kubeadm, Nomad, ZooKeeper and leases show no gain beyond the noise.

**The cost of running the parts side by side.** A round takes two minutes in place of a quarter of an hour, but the neighbours are not equal. 27ed8cc3 borrows more cores for its boots, and has commands that 4f9a60a0 stops at, so its rounds used 1,414 s of CPU time against 920. The machine was about 40% busy, against 30%.
That probably counts against it, by an amount that we did not measure. An earlier build had gained 1.12 on kubeadm, in turns on one core.

The page used to give 11 ms for that fork and 47 ms for a small `run`. Those were of 596ea74, on another machine, and 4f9a60a0 is no faster here than today's build.

## Forks and snapshots

These figures, and those of the commands, are of 27ed8cc3. A time is the median from a request to its reply.

| | time | size |
|---|---|---|
| a fork of seven etcd members and a writer | 46 ms, and 72 ms for the first | 14 MiB, beside its source's 207 |
| a fork of a member with 1 GB of memory | 61 ms | 3 MiB, beside 960 |
| a fork of `control-planes.toml` | 0.16 s | |
| `save` of that cluster | 1.8 s | a file of 160 MiB |
| `start` on a fresh farm, from that file; from a stored trunk | 1.8 s; 1.6 s | |

## Commands

Each time is a whole process. `run` and `replay` start a temporary farm, and the gigabyte is ten million lines.

| command | a small episode | 1 GB of output |
|---|---|---|
| `run`; `replay` | 104 ms; 112 ms | 4.8 s; 4.9 s |
| `logs`; `timeline` | 7 ms | 3.2 s; 2.1 s |
| `save` | 55 ms | 2.5 s |
| `fork`; `exec` | 30 ms; 14 ms | 30 ms; 15 ms |
| `check`, `explain`, `status` | 7 to 8 ms | 7 to 9 ms |

# What the ledger and the guards cost

The fixes since 9b1f49ad were measured together, five times. These are the latest figures for each kind of work:

- [The whole kubeadm suite](#the-whole-suite-at-d00713dd), which fills 32 cores, gives 5% fewer episodes an hour.
- With cores to spare, [a kubeadm boot](#the-performance-page-at-30b02853) takes 21% longer, and [a suite of three files](#again-at-60a90408) 14%.
- A guest that starts [2,000 processes](#again-at-60a90408) takes 27% longer.
- [Ten episodes on one core, forks, snapshots and commands](#the-performance-page-at-30b02853) show no clear loss, though the new commit had quieter neighbours.

The next three sections are the first measurement, of 9b1f49ad (old) and f5a7ae04 (new). Its noise was too large to show a change in the suite or etcd.

## Method

A VM that ran nothing else, on a host with other tenants: 32 AMD EPYC cores, 128 GiB, Linux 6.18. Each commit was built with `cargo build --release -p lockstep`.
Guests used Debian's etcd and Redis, and what `examples/kubernetes/install.sh` installs. The commits took turns, with no warm-up. Each run began these side by side, under `taskset`:

- On 26 cores, `benches/suite.py --files 24 --seed 13`.
- On one core each, five times, with an empty `XDG_CACHE_HOME` each time, `lockstep run --fresh` of `etcd.toml` and `sentinel.toml` in `benches/guests/nine-minutes`, and of this file:

```toml
[[member]]
name = "m"
command = ["sh", "-c", "for i in $(seq 2000); do /bin/true; done"]
verdict = true
```

## Figures

Real seconds of the whole command, in the order of the runs. All 90 small episodes passed, and the suites lost no attempt.

| commit | suite | right | sum of its episodes | etcd | Sentinel | 2,000 processes | the VM's CPU time | its wait for the host's CPUs |
|---|---|---|---|---|---|---|---|---|
| old | 233.9 | 24 | 2,677 | 12.36 14.45 17.14 19.21 22.89 | 2.47 2.34 1.97 2.06 1.95 | 1.77 1.80 1.69 1.70 1.72 | 5,379 | 27.06 |
| new | 209.5 | 24 | 2,427 | 17.68 19.29 21.07 19.77 15.71 | 2.72 2.82 2.29 2.41 2.68 | 2.46 2.43 2.23 2.35 2.47 | 4,848 | 1.47 |
| old | 209.3 | 24 | 2,490 | 14.78 17.52 21.02 18.68 19.76 | 2.83 2.99 2.16 2.22 1.97 | 1.93 1.72 1.82 1.91 1.64 | 4,909 | 3.93 |
| new | 192.4 | 24 | 2,179 | 18.69 18.10 17.45 20.44 14.49 | 2.65 2.96 3.30 2.63 3.20 | 2.60 2.51 2.31 2.49 2.52 | 4,362 | 1.55 |
| old | 164.7 | 24 | 1,901 | 13.25 11.52 14.19 16.07 15.96 | 2.09 2.29 1.85 1.83 1.86 | 1.74 1.59 1.64 1.57 1.53 | 3,751 | 0.22 |
| new | 168.8 | 24 | 1,959 | 12.66 13.69 15.16 13.62 14.29 | 2.27 2.23 2.08 1.94 1.92 | 2.08 2.02 2.18 2.23 2.00 | 3,869 | 0.27 |

| median | old | new | reading |
|---|---|---|---|
| suite | 209.3 | 192.4 | No gain is shown. The old commit alone went from 234 s to 165 s, and that drift favours whichever runs second. In the quietest pair the new one is 2.5% slower |
| etcd | 16.07 | 17.45 | 9% slower, well within the noise |
| Sentinel | 2.09 | 2.63 | 26% slower. The median is worse in each pair, but the ranges overlap |
| 2,000 processes | 1.72 | 2.35 | 37% slower. Every new run is slower than every old one |

## Not measured

Which change costs what: nothing was profiled. No empty episode was timed, so the added 0.6 s may belong to each process (0.3 ms), to each command, or to both.
Nor were the suite of 96 files, warm caches, searches, replays, several hosts, stores on etcd or S3, memory, Intel CPUs, or later commits.

## Again at cf8b7f0e

9b1f49ad (old) and cf8b7f0e (new) took three turns each, by the same method and on the same kind of VM. The suite was `--files 3 --seed 13` on 20 cores, and each etcd file ran three times a turn.
Two examples were added, and the loop with `seq 0`. All 18 verdicts of the suites were right, with no lost attempt, and all 156 small episodes passed. No run waited over 0.1 s for the host's CPUs.

| real seconds: median (range) | runs of each | old | new | reading |
|---|---|---|---|---|
| suite of 3 files | 3 | 82.4 (74.7–85.3) | 97.7 (97.6–104.8) | 19% slower, and 40% in the worst pair. Every new run is slower than every old one |
| etcd | 9 | 12.27 (10.20–13.79) | 11.94 (11.25–13.53) | Within the noise |
| `examples/etcd/etcd.toml` | 9 | 14.10 (11.40–15.47) | 14.64 (11.73–15.84) | 4% slower, within the noise |
| Sentinel | 15 | 2.08 (1.81–2.99) | 2.17 (1.96–3.06) | 4% slower, within the noise |
| `examples/sentinel/sentinel.toml` | 15 | 3.45 (2.81–4.01) | 3.59 (3.15–4.14) | 4% slower, within the noise |
| 2,000 processes | 15 | 1.61 (1.49–1.79) | 2.11 (1.99–2.32) | 31% slower. Every new run is slower than every old one |
| the empty loop | 15 | 0.07 (0.06–0.08) | 0.07 (0.06–0.08) | No change, so the added cost is about 0.25 ms a process |

The new commit used 41% less of the VM's CPU time in a turn: 370 s (362–379) against 630 s (582–798). It kept the suite's cores 12–13% busy, and never over 15% in a sample, which is one core for each file. The old one kept them 28–47% busy.
That fits c1f87cd0, since which a cluster whose computing is charged keeps to one core. That change was not timed alone here, nor was a suite that fills the cores run at cf8b7f0e.

## Again at 60a90408

9b1f49ad (old) and 60a90408 (new) took three turns each, as in the last section. All 18 verdicts of the suites were right, with no lost attempt, and all 156 small episodes passed. No run waited over 0.4 s for the host's CPUs.

| real seconds: median (range) | runs of each | old | new | reading |
|---|---|---|---|---|
| suite of 3 files | 3 | 83.6 (80.5–85.8) | 95.0 (93.5–100.6) | 14% slower, and 25% in the worst pair. Every new run is slower than every old one |
| etcd | 9 | 13.60 (11.97–15.68) | 12.93 (11.45–13.40) | Within the noise |
| `examples/etcd/etcd.toml` | 9 | 14.71 (12.14–15.93) | 13.81 (13.22–15.63) | Within the noise |
| Sentinel | 15 | 2.03 (1.84–3.18) | 2.15 (2.01–2.42) | 6% slower, within the noise |
| `examples/sentinel/sentinel.toml` | 15 | 3.36 (2.90–4.44) | 3.54 (3.41–4.28) | 6% slower, within the noise |
| 2,000 processes | 15 | 1.65 (1.48–1.99) | 2.10 (2.01–2.19) | 27% slower. Every new run is slower than every old one |
| the empty loop | 15 | 0.067 (0.061–0.086) | 0.087 (0.065–0.095) | 20 ms slower. The median is worse in each pair, but the ranges overlap |

A turn took 354 s (347–376) of the VM's CPU time with the new commit, against 955 s (610–1,010). The empty loop's 20 ms were not traced, and no suite that fills the cores was run.

## The whole suite at d00713dd

9b1f49ad (old) and d00713dd (new) took three turns each at `benches/suite.py --seed 13`: all 96 files, on all 32 cores of the same kind of VM, with nothing beside them. Each commit used its own cluster. All 576 verdicts were right, and no attempt was lost.

| | old | new |
|---|---|---|
| episodes an hour | 1,041, 1,349, 1,382 | 1,269, 1,283, 1,301 |
| the VM's CPU time, seconds | 10,044, 7,737, 7,654 | 8,051, 8,006, 7,970 |
| cores busy | 96, 94, 96% | 92, 93, 94% |
| waits for the VM's host, seconds | 120, 1, 1 | 1, 1, 1 |

The old commit's first run waited for its host. In the other two rounds the new one gave **5% and 6% fewer episodes an hour**, for 4% more CPU time.
So most of the 14% that three files lose does not show when the cores are full, which fits its cause being cores that a cluster no longer uses.

## The performance page at 30b02853

9b1f49ad (old) and 30b02853 (new) took three turns each at `.venv/bin/python benches/figures.py`, the old one first, with no warm-up, on the same kind of VM.
Each had its own release build, scripts, examples and `.ci/install`. No part failed. These are all the runs, in order. A ratio is the new median over the old, and is bold if the new median is outside the old range.

| a whole turn | old | new |
|---|---|---|
| real seconds | 136.3, 124.5, 116.2 | 152.6, 144.2, 155.8 |
| the VM's CPU time, seconds | 1,623, 1,536, 1,499 | 1,207, 1,128, 1,210 |
| waits for the VM's host, seconds | 6.8, 2.2, 2.7 | 0.3, 0.2, 0.4 |

An episode on one core is repeated for a minute, and its figure is the median of that, in seconds. The last row is a single boot.

| episode | old | new | ratio |
|---|---|---|---|
| [PostgreSQL under Patroni](../benches/guests/busy-database.toml), at 200 requests a second | 50.816, 50.523, 45.745 | 49.815, 45.848, 48.222 | 0.95 |
| [seven etcd members](../benches/guests/nine-minutes/etcd.toml) | 18.407, 17.100, 15.474 | 15.431, 13.407, 17.439 | **0.90** |
| [Redis Sentinel](../benches/guests/nine-minutes/sentinel.toml) | 2.661, 2.667, 2.238 | 2.702, 2.377, 2.594 | 0.97 |
| kubeadm with six workers, from the suite | 116.131, 108.133, 100.962 | 104.838, 93.266, 105.634 | 0.97 |
| Kubernetes eviction | 14.450, 13.434, 12.747 | 11.243, 10.070, 12.503 | **0.84** |
| Galera | 8.153, 7.660, 7.533 | 7.811, 6.690, 7.811 | 1.02 |
| RabbitMQ | 28.111, 26.013, 25.665 | 26.477, 24.043, 27.706 | 1.02 |
| Nomad | 10.455, 9.505, 9.163 | 10.455, 9.182, 9.580 | 1.01 |
| ZooKeeper | 10.881, 10.818, 9.763 | 10.550, 8.563, 10.082 | 0.93 |
| leases | 0.532, 0.519, 0.528 | 0.497, 0.404, 0.461 | **0.87** |
| `control-planes.toml` to its fork, on eight cores | 69.7, 71.0, 68.2 | 84.1, 73.7, 85.9 | **1.21** |

| `control-planes.toml`, and other forks | old | new | ratio |
|---|---|---|---|
| its pause at p99, µs | 24.6, 26.6, 22.5 | 18.4, 18.4, 20.5 | **0.75** |
| its boot in `snapshots.py`, s | 73.84, 72.40, 64.98 | 82.43, 73.83, 88.07 | **1.14** |
| a fork of it, s | 0.21, 0.19, 0.19 | 0.17, 0.18, 0.18 | **0.95** |
| its `save`, s | 2.19, 1.89, 1.87 | 2.15, 1.81, 1.84 | **0.97** |
| the file, MiB | 162, 164, 165 | 165, 163, 165 | 1.01 |
| `start` from the stored trunk, s | 1.71, 1.82, 1.53 | 1.69, 1.42, 1.50 | **0.88** |
| `start` on a fresh farm, s | 1.82, 2.09, 1.85 | 1.93, 1.81, 1.82 | 0.98 |
| a fork of the restored cluster, s | 0.16, 0.26, 0.18 | 0.20, 0.19, 0.19 | 1.06 |
| etcd: the first fork, ms | 50.0, 115.7, 99.4 | 54.4, 96.1, 103.2 | 0.97 |
| etcd: later forks, ms | 51.9, 52.5, 53.7 | 51.0, 49.7, 49.0 | **0.95** |
| etcd: a copy, MiB | 13.2, 14.2, 14.2 | 12.2, 13.2, 13.2 | 0.93 |
| etcd: its source, MiB | 222, 222, 222 | 213, 213, 213 | **0.96** |
| 1 GB of memory: the first fork, ms | 62.6, 60.9, 65.8 | 80.4, 63.1, 67.1 | **1.07** |
| 1 GB of memory: later forks, ms | 60.4, 61.1, 69.9 | 67.6, 65.8, 64.5 | 1.08 |

A copy of the member with 1 GB took 3.2 MiB, beside its source's 960, in every run.

| command, ms | small: old | new | ratio | 1 GB of output: old | new | ratio |
|---|---|---|---|---|---|---|
| `check` | 76.3, 6.2, 8.4 | 6.8, 9.0, 7.8 | 0.93 | 9.5, 6.6, 7.4 | 8.6, 9.0, 7.7 | 1.16 |
| `run` | 104.6, 110.3, 121.7 | 120.9, 103.8, 103.3 | **0.94** | 9317.5, 5129.4, 5297.3 | 4867.3, 4870.0, 4845.2 | **0.92** |
| `logs` | 7.3, 8.5, 8.1 | 8.6, 6.7, 8.0 | 0.99 | 6043.4, 5100.3, 3330.4 | 5077.1, 3797.7, 4303.7 | 0.84 |
| `explain` | 7.1, 7.1, 7.6 | 8.4, 7.4, 7.3 | 1.04 | 8.3, 7.1, 8.2 | 7.0, 5.9, 8.2 | **0.85** |
| `timeline` | 6.5, 6.3, 9.1 | 9.7, 7.3, 8.0 | 1.23 | 2623.1, 3306.6, 2091.7 | 2878.7, 2125.6, 2750.6 | 1.05 |
| `replay` | 133.6, 141.9, 132.4 | 132.3, 119.9, 134.6 | **0.99** | 9633.8, 5262.9, 5078.1 | 4629.4, 4293.9, 4369.5 | **0.83** |
| `status` | 8.4, 12.0, 12.0 | 10.7, 9.6, 10.0 | 0.83 | 8.3, 10.1, 9.4 | 7.2, 9.9, 9.3 | 0.99 |
| `save` | 58.0, 60.1, 59.4 | 53.4, 56.5, 56.5 | **0.95** | 2686.5, 2924.2, 2770.0 | 2498.7, 2194.5, 2192.4 | **0.79** |
| `fork` | 70.9, 36.2, 35.9 | 31.8, 46.1, 30.6 | **0.88** | 26.9, 35.2, 30.4 | 32.9, 30.9, 29.2 | 1.02 |
| `exec` | 22.0, 17.2, 16.8 | 18.1, 20.1, 16.2 | 1.05 | 15.5, 15.2, 15.8 | 15.2, 14.6, 15.6 | 0.98 |

**The boot on eight cores is 21% slower, and 14% in `snapshots.py`.** In the first, every new run is slower than every old one. In the second, the ranges just touch. That fits c1f87cd0, since which a cluster whose computing is charged keeps to one core, but that change was not timed alone.
The first fork of the member with 1 GB is 7% slower, at 67 ms, which is just outside the old range.

**We claim no gain from the ratios under 1.** The parts run side by side, and the machine was 37 to 40% busy in the old turns, but 24 to 25% in the new. That probably favours the new commit, by an amount that we did not measure, and could hide a small loss.

## After those runs

fd03e50d makes free computing slower, [in one small case over twenty times](bugs/free-computing-counts-no-load-from-a-small-mapping.md). No figure above includes it.

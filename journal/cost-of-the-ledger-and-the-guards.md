# What the ledger and the guards cost

All the fixes from 9b1f49ad (old) to f5a7ae04 (new) were measured together. A guest that starts 2,000 processes takes 37% longer, and Redis Sentinel's episode is probably slower.
The noise was too large to show a change in the kubeadm suite or etcd. Every verdict was right.
[A later measurement](#again-at-cf8b7f0e), of cf8b7f0e, found a suite of three files 19% slower. [The latest](#again-at-60a90408), of 60a90408, found it 14% slower, and the 2,000 processes 27%.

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

9b1f49ad (old) and d00713dd (new) took three turns each at `benches/suite.py --seed 13`: all 96 files, on all 32 cores of the same kind of VM, with nothing beside them. All 576 verdicts were right, and no attempt was lost.

| | old | new |
|---|---|---|
| episodes an hour | 1,041, 1,349, 1,382 | 1,269, 1,283, 1,301 |
| the VM's CPU time, seconds | 10,044, 7,737, 7,654 | 8,051, 8,006, 7,970 |
| cores busy | 96, 94, 96% | 92, 93, 94% |
| waits for the VM's host, seconds | 120, 1, 1 | 1, 1, 1 |

The old commit's first run waited for its host. In the other two rounds the new one gave **5% and 6% fewer episodes an hour**, for 4% more CPU time.
So most of the 14% that three files lose does not show when the cores are full, which fits its cause being cores that a cluster no longer uses.

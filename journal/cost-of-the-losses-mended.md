# What the fixes after 4f9a60a0 cost

**The question.** The fixes since 4f9a60a0 chose a right answer over a fast one, above all by [checking every step against the host's clock](every-step-is-timed.md).
That was timed on a crowded machine, and the others not at all. Work on speed needs to know where it starts.

**Method.** Release builds of 4f9a60a0 and of a later commit took turns, three times each and with no round for warming up, on a fresh 32-vCPU VM that ran nothing else. Its host had other tenants.
Both sides ran the same programs, and the later commit's episode files. Every run is below, in order. The two sections had a VM each, so compare figures only within a section.

The etcd and Sentinel episodes are those of [the comparison with Shadow](earlier-figures.md#against-shadow). Single episodes ran side by side, each on a core of its own, with empty caches,
by `taskset -c CORE lockstep run FILE --json --brief`. Their seconds are the whole command's.

## With the old profile: c7f01715

On an EPYC of family 25, with Linux 6.18. All 24 episodes passed.

| episode | 4f9a60a0 | c7f01715 | ratio of the medians | ratio in each round |
|---|---|---|---|---|
| etcd | 14.41, 16.84, 16.79 | 28.13, 29.13, 27.73 | **1.68** | 1.95, 1.73, 1.65 |
| Sentinel | 2.67, 2.31, 2.29 | 2.83, 3.07, 3.17 | **1.33** | 1.06, 1.33, 1.38 |
| [`busy-database.toml`](../benches/guests/busy-database.toml) | 62.49, 55.61, 53.51 | 65.00, 85.59, 74.21 | **1.33** | 1.04, 1.54, 1.39 |
| [`helm.toml`](../examples/kubernetes/helm.toml) | 48.36, 41.58, 41.90 | 47.69, 47.67, 44.37 | 1.14 | 0.99, 1.15, 1.06 |

Helm's ranges overlap, so these runs do not show that it is slower. The host's CPU time for all four was 131, 118 and 116 s, against 146, 168 and 152.

## The profile had gone stale

The compiler finds a function's counts by its symbol. Of the old profile's 2,885 functions, 327 were symbols of c7f01715's release kernel, and none was in the policy crate.
451610a9 remade it by `benches/train.py`. Of its 3,319 functions, 2,420 are symbols of that kernel, and we take the rest to be inlined. Eleven are the policy's.
4f9a60a0's own profile was partly stale too: 1,146 of its names are in that release's binary. So the next section sets a fresh profile against an old one.

## With the new profile: 451610a9

On another EPYC VM of that family, with the same Linux. Each run began with the two single episodes, which all passed.

| episode | 4f9a60a0 | 451610a9 | ratio of the medians | ratio in each round |
|---|---|---|---|---|
| etcd | 15.78, 12.77, 13.68 | 18.27, 17.45, 18.80 | **1.34** | 1.16, 1.37, 1.37 |
| Sentinel | 2.19, 2.15, 2.25 | 2.62, 2.57, 2.63 | **1.20** | 1.20, 1.20, 1.17 |

Then came the suite, from cold on all cores, by `benches/suite.py --lockstep BINARY --seed 7 --files 64`. Six runs of its usual 96 files did not fit in the time.
**All 384 kubeadm verdicts were right,** 36 of them intended failures, and no attempt was lost.

| | 4f9a60a0 | 451610a9 | ratio of the medians |
|---|---|---|---|
| episodes an hour | 533, 633, 655 | 612, 634, 600 | **0.97** |
| seconds | 432.3, 364.2, 352.0 | 376.5, 363.6, 384.1 | 1.03 |
| the episodes' own seconds: their sum | 9,860, 8,198, 7,865 | 8,657, 8,211, 8,837 | 1.06 |
| their median | 110.2, 90.6, 84.4 | 100.3, 94.7, 98.0 | 1.08 |
| the host's CPU seconds, with the single episodes | 10,105, 8,435, 8,082 | 8,882, 8,451, 9,060 | 1.05 |
| seconds that the VM's CPUs waited for the host's | 21, 14, 3 | 3, 2, 13 | |

In every row but the last, 451610a9's median is inside 4f9a60a0's range, so these runs do not show that the suite is slower. They cannot rule out a loss of a tenth either: 4f9a60a0's worst run was the
VM's first, and may have paid for that. The cores were busy for about 73% of the time: 64 files are only two waves.

## What it means

Episodes of many small steps take a fifth to a third longer, and kubeadm's about as long as before. To be 1.7 times as fast as 4f9a60a0, etcd must now gain 2.3 times, and Sentinel 2.0.
To reach 1.6 times, the suite must gain 1.65.

## What it does not show

- No figure is split by fix, and the profile's own gain was not measured. etcd's 1.68 fell to 1.34, but on another VM, with fewer neighbours and a few more commits.
- The busy database and Helm were not timed again with the new profile.
- The suite's rate is not comparable with that of 96 files, whose boots and tail weigh less.
- Shadow did not run. The manual's estimates divide older ratios, from other machines, by the ratios here.

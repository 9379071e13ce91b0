# What the fixes after 82a61bc cost

**The question.** Some 300 fixes went in with no care for speed. Each entry in [`bugs/`](bugs/README.md) says what it may cost, and few were measured alone.

**Method.** Release builds of 82a61bc and bbf4f18 took turns on a 32-vCPU EPYC VM that ran nothing else, three times each. Each ran its own four examples at once, by
`lockstep run FILE`. All passed. These are the seconds of every run.

| example | 82a61bc | bbf4f18 | ratio of the medians |
|---|---|---|---|
| `etcd/etcd.toml` | 12.9, 13.1, 12.7 | 14.4, 13.1, 14.7 | 1.12 |
| `sentinel/sentinel.toml` | 2.5, 2.7, 2.8 | 2.7, 3.0, 3.1 | 1.11 |
| `kubernetes/eviction.toml` | 8.6, 9.3, 9.2 | 8.5, 9.7, 9.6 | 1.04 |
| `kubernetes/helm.toml`, a kubeadm cluster | 33.1, 36.3, 35.6 | 36.6, 38.8, 41.3 | 1.09 |

The host's CPU time for all four was 64, 73 and 77 s, against 87, 124 and 81.

**With some 80 more fixes,** at 48514ef, by the same method:

| example | 82a61bc | 48514ef | ratio of the medians |
|---|---|---|---|
| `etcd/etcd.toml` | 14.3, 12.7, 17.6 | 16.2, 15.3, 18.2 | 1.13 |
| `sentinel/sentinel.toml` | 2.5, 2.6, 2.6 | 3.3, 2.9, 3.3 | 1.27 |
| `kubernetes/eviction.toml` | 9.8, 9.0, 11.2 | 10.9, 10.9, 12.3 | 1.11 |
| `kubernetes/helm.toml` | 37.7, 35.1, 40.1 | 43.1, 42.3, 48.3 | 1.14 |

The host's CPU time was 77, 65 and 82 s, against 85, 113 and 115. That rise was not traced.

**At f5121df,** by the same method. All passed.

| example | 82a61bc | f5121df | ratio of the medians | ratio in each round |
|---|---|---|---|---|
| `etcd/etcd.toml` | 13.9, 13.7, 16.2 | 17.9, 16.5, 17.1 | 1.23 | 1.29, 1.21, 1.06 |
| `sentinel/sentinel.toml` | 2.6, 2.6, 2.6 | 3.2, 3.0, 3.5 | 1.25 | 1.25, 1.12, 1.35 |
| `kubernetes/eviction.toml` | 10.1, 8.7, 12.4 | 12.2, 10.2, 13.2 | 1.21 | 1.21, 1.17, 1.06 |
| `kubernetes/helm.toml` | 36.3, 34.8, 45.9 | 44.6, 40.2, 50.1 | 1.23 | 1.23, 1.15, 1.09 |

The machine's CPU time, by `/proc/stat`, was 76, 68 and 82 s, against 108, 81 and 107. A round for warming up came first, and is not counted: 13.3, 2.4, 7.6 and 33.8 s, against 15.0, 3.4, 9.7 and 39.3.
`jobs.py` ran between the rounds, so they were nine minutes apart. The machine drifted: 82a61bc's third run of the last two examples was slower than f5121df's median. So these runs do not show
whether the cost has grown since 48514ef.

**What it does not show.** The span includes a7cb0ad, which had made etcd and Sentinel faster, so the fixes alone cost more than this. The kernel's profile was not
remade, and functions that changed are built without it. No figure is split by fix.

**Worse cases,** from single runs of ad8f22a by a tester that was a model, on a loaded machine:

| case | 82a61bc | ad8f22a |
|---|---|---|
| 100 forks of a process that has reserved 30 GiB | 0.06 s | 3.3 s |
| threads that write across 200 MiB, on 4 CPUs | 4.6 s | 25 s |
| a contended mutex, on 4 CPUs | 0.8 s | 4.9 s |

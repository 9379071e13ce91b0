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

**What it does not show.** The span includes a7cb0ad, which had made etcd and Sentinel faster, so the fixes alone cost more than this. The kernel's profile was not
remade, and functions that changed are built without it. No figure is split by fix.

**Worse cases,** from single runs of ad8f22a by a tester that was a model, on a loaded machine:

| case | 82a61bc | ad8f22a |
|---|---|---|
| 100 forks of a process that has reserved 30 GiB | 0.06 s | 3.3 s |
| threads that write across 200 MiB, on 4 CPUs | 4.6 s | 25 s |
| a contended mutex, on 4 CPUs | 0.8 s | 4.9 s |

# The baseline

The baseline is commit caf5ad6. It is the first that ran the etcd episode on four agents. It has the plain barrier (pause, vote, log,
resume, with a flush before the resume only under `LOCKSTEP_FLUSH_BEFORE_RESUME=1`), no loans, and a host call for every clock reading. It already patches call sites.

Its figures, from single runs on a 32-vCPU Xeon VM at a load of 30 to 70:

| episode | hosts | wall time | warps | pause, p50 and p99 |
|---|---|---|---|---|
| etcd, 540 s | 4 | 145 s (3.7 times real time) | 216,022 | 164 µs, 1,966 µs |
| leases, 541 s | 4 | 0.21 s | 376 | |

Most of the end-to-end tests came after it. To time a later build against it:

```sh
git worktree add ../baseline baseline && (cd ../baseline && cargo build --release -p lockstep)
lockstep bench examples/etcd/etcd.toml --against ../baseline/target/release/lockstep
```

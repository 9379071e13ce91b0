# Do sound systems still pass under the ledger?

**Problem.** [The ledger](ledger.md) refuses a pass for want of evidence, so its own risk is a false `incomplete`. A model ran the examples as 9b1f49ad has them, and public set-ups, on four crowded cores.
No verdict had changed.

| what | build | seeds | result |
|---|---|---|---|
| 14 episodes, all but those below | 2e82ad86 | 20 | all 280 runs passed |
| `leases/unfenced.toml` | 2e82ad86 | 20 | each exited with 1, as it should |
| the nine of `kubernetes/` that have drivers | 2e82ad86 | 5 | all 45 passed |
| `profile.toml`, which computes for minutes and has no faults | 2e82ad86 | only 2 | both passed |
| the first 15 again, `profile`, `go-test`, `upgrade` and `zones` | 6efabd96, with the later rules | 1 | the same |
| postgres-workload, `etcd-docker` and etcd-test-composer, with `--duration 20s` | 6efabd96 | 20 | all 60 passed. With the default duration, an earlier build passed each once |
| six hunts, of etcd, NATS and Redis | a later release build | 1 | each found a failure. `etcd-stall` found none in 72 branches, and then one in 273 with a second seed |

| a search of a correct system, for 150 s | branches | that missed a fault | failures |
|---|---|---|---|
| `compose/`, with `--duration 15s` | 48 | 13 | 0 |
| the same for 40 s, with seven kinds of fault and an `overlap` of 2 | 30 | 2 | 0 |
| `leases.toml` | 634 | 0 | 0 |
| three etcd members, with five kinds | 75 | 0 | 0 |

The public Compose files and test commands were unchanged. Their images were made of Debian's programs, [as before](compose.md#the-public-set-ups), and a few lines over etcd's JSON gateway stood in for `etcd3`.
A like stand-in for psycopg lacked `sqlstate` and failed three runs, so the real one took its place.

**Not run:** dbdb, which needs clang 16; hands-on-tutorial-1 and etcd's own set-up; the hunts `etcd-alone`, `kubelet` and `statefulset`; `pytest examples/kubernetes`.
The [one untraced failure of kubeadm](counting-verdicts.md#kubeadm) did not show, which 45 runs cannot rule out.

**What this missed.** In the same hour a tester, also a model, found several sound uses that the later rules refused, such as [linked commands](bugs/sound-templates-are-called-misplaced.md). The examples have none of those shapes.

**Again on 8c1e1681.** Twelve of those examples passed with 20 seeds each, and `eviction` and `failover` with five.

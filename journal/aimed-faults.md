# Faults that choose their targets when they come due

**Problem.** Faults knew only members and process names, and both were fixed when the episode was read. Teams that came from kind could not have a sweep delete a pod, and those from Jepsen could not name the leader.
A driver could do either through `/run/lockstep/fault` or `hit-pods`, but a search neither draws nor shrinks what guests ask for.

**Design.** One action, `Aimed`, wraps what is to happen and says how to choose. When it comes due the world runs a *hunt*: ask, choose, hit, and later undo.

- Asking and hitting use *errands*: commands that the kernel runs for the agent, and whose ends are news. News reaches all parts at one stop, so hunts need no protocol of their own, and are part of the world that forks and moves copy.
- For members, the hunt ends in plain faults. Those go through the ledger as any other, so every kind of fault can be aimed with no code of its own, and keeps its one rule of evidence.
- Only the aimed fault is in the lineage. So `branch.toml`, `shrink` and `retry` see "the leader", and not whoever led in one run.

**Options that were weighed and not built.** None of these has numbers.

| option | why not |
|---|---|
| A helper in the guest asks for plain faults, as `hit-pods` does | It needs `guest_faults`, and a guest's faults are outside the plan that a search edits. Members without Kubernetes have no helper. |
| The helper picks the pods | Then "majority" and the use of the seed are written twice. The helper lists, and the world picks. |
| A `pick` key beside a fault's usual keys | A link or a partition has two ends, and the key cannot say which is meant. A name can stand in either place. |
| The undoing names the role again | By then another member leads. `Recover` repeats the fault, and the hunt remembers whom it hit. |
| The run's seed alone chooses | Shrinking moves a fault, and it would hit another pod. A drawn fault carries a `seed`, and ranks the whole group by it, so a member that is down changes no other's rank. |
| Searching a member's stored output for a role's line | Only its own part has that, and it may be cut. Lines are matched as they come, and a match is news. |
| Rules in the pod's network namespace, as `hit-pods isolate` has | They drop the kubelet's probes, and see a Service's address in place of the peer's. In the node's `forward` hook both are right with no exception. |

**Delay.** Guests have no `tc`. A namespace's stack can hold back what it sends to others, which is netem on the pod's link. It cannot tell peers apart, since a packet has only its Service's address there. So `latency` takes no `peers`.
The first version held only packets for other namespaces. Routing takes a pod's packet through its node in one step, so those for other members were not held, and the fault exited with 0 all the same. The test that times a connection from outside found that.

**A trial.** A small operator fails a Redis primary over to a replica, and a client increments a counter once a second. The sweep had only `pods = ["app=kv", "app=kvop"]`, on three crowded cores with a debug build.

| search | result |
|---|---|
| first, 8 minutes | nothing in 63 branches |
| second, same file | the lost write in branch 79, after 8 minutes. 14 runs shrank it to one `link` fault of 3.4 s on the primary |

A partition of the primary from the operator, written by hand, also loses a write. About one draw in 144 is that fault. Half of all draws are `delete`, `evict` and `kill`, which differ little here, and the search saw no pod's log to steer by.
A twin that waits for its primary and never fails over gave no failure in 169 branches, of which 17 missed a fault. All three searches had the first version of the delay.

With the final delay and the rule that a packet must meet a pod's network fault, the twin gave no failure in 115 branches, of which 12 missed a fault. None of those lacked a packet.
Seven drew a partition of the operator from other pods with its own labels, and it has only one. Five came due while no operator's pod was running. A sweep cannot know either when it draws.

**A search for false passes** found five, each with its file in `bugs`: [a partition that meets no packet](bugs/pod-partition-that-meets-no-packet-passes.md), [a failed `undo`](bugs/failed-recovery-action-passes.md),
[a second freeze or drain](bugs/end-of-one-pod-fault-ends-another.md), [a kind of fault that never acts in a sweep](bugs/aimed-fault-that-meets-no-request-counts-as-tried.md), and [a Python test that ends first](bugs/test-passes-before-its-aimed-fault-has-acted.md).
These held, each in one run:

- A run with four moves, a change of leader and a snapshot, while a role's command, an action and its `undo` were under way.
- A partition with and without `peers`, and a delay, for both addresses of a dual-stack pod.
- A quiet period in a Compose file, which ended an action, a partition and a kill, and left out a fault that was still asking for a role.
- A `printed` pattern that three members matched all the time. It added at most 4% to the real time on crowded cores.

**Limits.** An `undo` that never ends at first kept no run from passing, which [was mended later](bugs/recovery-action-that-hangs-passes.md). A guest's request at first returned when the hunt began. That, and the wrapping action itself, went when [faults got ids](fault-identity.md).

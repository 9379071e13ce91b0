# One proof for all histories

**Problem.** Each model had its own rule for when a history proves something, and the register had none. Sets, queues
and logs listed anomalies and sought no order. A tester, a model, found ten ways to a false pass or a missing verdict.

## The gate

A model can no longer return a pass. It returns a doubt or nothing, and tells `proof.rs` what each operation wrote and
read. The gate passes a history only if the model has no doubt, some read saw a write, and each key that held something
at the last fault was read after it. Sets, queues and logs keep their stricter wish for a read after the last write, as a
doubt. Dropping that for the common rule would have passed more.

- **A read must reach what the key held.** At `serializable`, a read of an empty list after a power loss can be ordered
  first, so it proves nothing. Each read of a list therefore counts with its length.
- **Final reads end their key's history.** A workload cannot know of a fault that comes between two of its last reads,
  and in a search one does so now and then. By the plain rule, a sound store's branch would be `incomplete`. One option
  was to forgive any fault after the last write, if some key was read after it. That passes a driver which reads back
  one key of a hundred. So the workload marks those reads `final`, and only they are forgiven.
- **A driver's later life uses the same keys.** A file with its keys would need an `fsync`, which changes what a store on
  the same member loses. So keys come from names, and values carry a random tag, which makes them longer to read. The
  last reads go on until 16 keys in a row are empty. If that misses one, the gate says so.

## The judge

`specified.rs` searches all orders of up to seven operations, against a store that does one at a time. It shares no
code with the checker. `orders.rs` does the same for transactions, at every level but `read-uncommitted`, which has no
sequential specification. Each row has 20,000 histories.

| model and level | false passes before | false passes and alarms now | broken, but only `incomplete` |
|---|---|---|---|
| register | 0 | 0 | 0 |
| set, linearizable | 15 | 0 | 0 |
| set, eventually consistent | 243 | 0 | 421 |
| queue, at least once and exactly once | 0 | 0 | 0 |
| queue, linearizable | 266 | 0 | 12 |
| log, at least once and exactly once | 193 and 132 | 0 | 0 |
| log, linearizable | 387 | 0 | 0 |
| bank | 0 | 0 | 0 |

A bank's specification is only that its balances add up. Whether some transfers explain each balance is a subset sum.

No check of these models searches. A set has an order just if its reads form a chain, and none lacks what was there
when one of its elements was sent. A queue goes by Henzinger's aspects, twice: leniently towards operations of unknown
outcome for an anomaly, and strictly for a pass.

## Orders of blind writes

Only the likeliest order was tried for `rw-register`, and eight for lists. Both now use one search by dynamic
backtracking. Of 125,954 sound histories, 858 were `incomplete` for the guess, and none is now. Where every order has a
cycle, the history fails. The search has 16 to 1,000 rounds, the fewer the larger the graph is, so a history with very
many blind writes can still be `incomplete`.

A queue whose missing messages may have been taken by dequeues of unknown outcome stays `incomplete`. A loss looks the same.

## A sound store under a sweep

Redis with `appendfsync always` ran six workloads, each in 20 branches with up to three kills, restarts and freezes.
All 100 of `register`, `list-append`, `rw-register`, `set` and a linearizable `log` passed. Of the linearizable `queue`'s,
15 passed and 5 were `incomplete`, since an `LPOP` that timed out may have taken a message that nobody saw.

## Costs

- A driver with no read after its last fault is `incomplete`.
- A workload's last reads take a pass for each node, and 16 more keys in each. A node that hangs costs 10 s of cluster
  time, or `patience` and 10 s if it is tried first.
- The gate is one more pass over the steps. A round of the search builds no graph, but looks for cycles twice.

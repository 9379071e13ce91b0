# Saving a cluster, and moving it to another host

A drained host kept a caller's paused cluster for ever, and SIGTERM to an agent failed all that it ran. [Snapshots](snapshots.md) can rebuild a part
elsewhere. This entry is about doing that with exactly one cluster left, whoever dies, and with no caller able to tell.
Only the chosen options were built. The others were ruled out by reasoning.

## Who decides that a cluster has moved

| option | result |
|---|---|
| Stop the source under a lease, as a fork does. | If the leader dies after starting the target, the source goes on too. |
| Remove the source, and then start the target. | Never two. But a leader's death between those loses a cluster that cannot run again. |
| **Fence both with no lease, and let the cluster's record decide.** | Chosen. It costs that a moving cluster stands still while no controller leads. |

That is a two-phase commit. The record has a random *placement*, which each move replaces. Nobody pushes the decision: each fenced part's agent asks
for the placement, and the leader answers once that try is over and its write is durable. A new leader continues no try, so it answers at once.
So recovery has no code of its own, and every move tests it.

The answer is the placement, and not "committed or not". A source that was cut off may ask after the cluster has moved twice or has ended, and "not" would wake it.

A fenced part's thread simply waits. So it runs no guest, ends no hold, and does not notice that its old peers have gone.

## What else had to be kept

| | how |
|---|---|
| pause, `--until`, visitors | `Control` is restored as it is, at the move's own fork stop. Part 0 ends that stop, whether or not the move happened. A fresh stop could come after a replay's recorded end. |
| parts on other hosts | They take no snapshot. Each starts its barrier afresh, as a copy does, and dials its peers under a new name. |
| a replay | Its guests have the recording in their memory, so only the agent takes it up again. |
| warp log, core files | They travel beside the snapshot. |
| calls | They wait in order at the leader. Those that end something pass for up to 250 ms first, so that short commands cannot starve a move. |
| `logs --follow` | It would never close, so no move waits for it. The leader opens it again, and skips each member's lines so far. |
| holds | `lockstep hold` gives up if a renewal takes 5 s, and a kubeadm move takes 10. So the leader answers renewals itself, and each lease starts afresh when the fence lifts. |

## The snapshot's way

| option | result |
|---|---|
| Through the object store. | It spares the leader. But secrets then lie there, need deleting after a crash, and invite a rollback. |
| From agent to agent. | Agents of a farm with no spread clusters need not reach each other. |
| **Through the leader, on the streams that downloads use.** | Chosen. Nothing is stored. Draining many large hosts at once is bounded by the leader's network, which is not measured. |

## What moves, and where

- **Trunks did not at first,** since their batch replays or boots them elsewhere. [That was wrong](bugs/rolling-drains-keep-a-trunk-booting.md). One that is on its way to a `fork_at` still waits until it is there, which can waste the whole notice.
- **A batch's episode waits until it is 2 s old.** That figure is a guess.
- **A move takes a host with no free core,** since a farm with a queue never has one. It does wait for memory. At first the queue could take all that came free,
  so each round now begins by keeping room for the first part that has found none.
- **Four at once for each host, and one packing.** A save takes as much memory again as its part, and several had each counted on the same free memory.
- **An agent with no leader or no other host waits 8 s,** and not 60, or stopping a whole farm would take a minute. An ephemeral one waits on.

## The saved file

It is a tar archive of a folder of results, with the uploads and the snapshots. That format already has to open in every later release, so `logs` and `replay` needed
only to unpack it. The leader writes and reads it as a stream, and follows no name or link in it. All that `start` uses is checked by digest.
Parts are not merged, so a cluster that was spread needs as many hosts again.

## Measured

All in the tests' build, on three cores of a crowded machine, with every agent on that machine. No move between two machines or two CPUs was tried.

| | |
|---|---|
| `benches/moves.py --stops 16 --repeat 2`: four agents, the etcd examples, eight callers | 112 moves. No attempt was lost, and none of 1,580 commands, 307 forks, 238 holds and 202 steps failed. No hold was warped across, no clock went back, and all 8 results replayed. |
| an agent's stop there, with 6 to 10 clusters | 3.4 s at the median, and 9.5 s at most |
| the same with 4 stops and one repeat, at 83765b94 | 14 attempts lost, and 7 of the 8 callers failed |
| the same at 159198b6 | 21 moves and no problem. A stop took 6.5 s at most |
| a kill of the source, the target or the leader at each of 4 steps, spread or not | one cluster, or one failed, as [the manual](../docs/how-to/snapshots.md) says. It is a test. |
| 40 kills of the leader at random moments of drains, with 8 running clusters | 252 moves, and no cluster failed, doubled or skipped a line |
| 150 paused clusters of two shells | drained in 11 s |
| `kubernetes/pods.toml` at 140 s, whose boot took 57 s | moved twice, in 9.5 and 9.9 s, and then passed. Saved in 7.5 s as 93 MiB, and started from that in 3.6 s. |

With free computing, three moves at drawn times left the digest of an unmoved run for etcd, Sentinel, supervisor, NATS, ZooKeeper, Patroni, Galera, RabbitMQ, Nomad, Slurm
and leases, four of them spread. The test runs only one by default, and `LOCKSTEP_MOVED_EXAMPLES` names others. `profile` did not end within 300 s.
`retries` was not tried, and kubeadm's digests were not compared.

## What is left

- The cap on a member's core files starts afresh after a move.
- While a drain waits for an open connection, new requests to that cluster wait up to 250 ms in every 1.25 s.
- A cluster stands still for its whole move. Copying most pages ahead would shorten that.

On three crowded cores a drain moved 14 small clusters a second, and `kubernetes/pods.toml` in 10 s. Its saved file had 93 MiB.

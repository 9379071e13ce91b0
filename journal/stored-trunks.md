# Trunks that outlive their agent

## The problem

A [kept trunk](kept-trunks.md) was a paused part in one agent's memory. So every temporary farm booted again, each host booted or replayed its own, and each step back in a failure
replayed from the boot. [Snapshots](snapshots.md) can carry a trunk away. What was left is who knows of them, and how the rules of kept trunks still hold.

## Who counts the 50 branches

Only the last was built.

| option | against |
|---|---|
| Placing knows the snapshots, and gives a launch one. | A shelf is shared by several temporary farms at once, so it would need a second way. And a promise in placing can be wrong, where a hint cannot. |
| Each branch is an object that is created if absent, in a bucket or a folder alike. | Fifty writes for a sweep, and a listing for each launch. |
| Give each host a share of the 50. | Shares that nobody uses are lost, and a second run gets few. |
| **One catalog with no I/O, which agents ask at each launch.** The leader keeps it in its journal, and a shelf in one file under a lock. | One request and one commit for each launch with a `fork_at`. |

Placing is unchanged: it takes a restore for a short boot. The count is the agent's until the snapshot is whole, and the catalog's from then on. Any doubt, such as a lost answer, gives fewer branches and never more.

We first dropped a trunk from the catalog with its snapshot. But then a filling disk would also take the count of a trunk that an agent still has in memory, and all that wait for it would boot. So the count stays.

## Choices

- **The seal covers the label.** A restore compares only part of an episode, so a file under another trunk's name would have run. On a shelf the key is no secret, and still ties the two.
- **A snapshot is listed before it is written.** Whatever is not listed is garbage, so deleting needs no dates, and a late write is found too.
- **A caller's cluster leaves no trunk in memory.** `rm` has always freed all that `start` took.
- **The part stops by a fork stop that is booked ahead.** A pause and a resume by the agent would have shown to the caller, and could have undone its own `pause`. Running up to there before the cluster is adopted would have hidden its logs for the whole boot.
- **A sequel now has its source's warp log.** `warps` of a started cluster has always begun at the boot.
- **Replays leave snapshots at thirds of what is left.** One every few seconds would be 35 of 160 MiB for two minutes of kubeadm. Thirds are about ten, and going back by some time replays at most half as much again.
- **A measuring run's trunk can be followed.** [We had thought](trunks-along-recordings.md) that a kernel could not turn from measuring to following. But a fork settles its bursts, and the log then simply goes on. So a sweep's followers and a search's later jobs start from the snapshot of the boot itself.
- **Plain `replay` still starts from the boot,** since it is the proof that a result stands alone.

## What is left

- A copied shelf has a count of its own. Nothing could tell it from the first.
- A search does not start from a `run`'s trunk, since its states name their boots by seed and date.
- A host whose system files differ discards a snapshot that others could have used.
- A snapshot is fetched whole before it is unpacked, and from the store by every host. Agents do not pass it to each other, as they do uploads.

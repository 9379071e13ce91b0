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

## What it gave

`kubernetes/pods.toml` at 68fced2e, one run each, on eight cores of a machine whose load was 65 to 100.

| | first | second |
|---|---|---|
| `run` of both branches on a temporary farm; the snapshot took 90 MiB | 124 s | 68 s |
| `replay --until 400s`, and then `395s` | 69 s | 6.2 s, of which 3.4 were the fetch and the restore |

A third, to 380 s, took 5.4 s. The three left eight snapshots of 102 MiB. What they cost the first replay was not measured.

### Three control planes from the store

`benches/snapshots.py` gives a new controller and an empty agent only the object store, and starts `control-planes.toml` up to 1 ms past its driver's start.
On three cores under a load of 100, where the boot took 218 s, that took **5.6 and 4.0 s**, and `start` of the saved file 4.7 and 4.4 s. The file had 163 MiB.
So the store's way costs about what the file's does, which was 1.5 to 2.0 s on eight cores. The aim is 3 s on eight cores, and the store's way has not been timed on those.

### A search on eight agents

**The aim of twice 4f9a60a0's branches in the first ten minutes is missed, and snapshots cannot reach it on this episode.** `benches/farm_search.py` searches the mended `hunts/statefulset.toml`,
with an agent on each of eight cores and 1.5 GiB for its trunks. Each build ran once, one after the other. The machine's load was 25 to 140, so they got 4.0 and 3.3 of those cores, and only the figures by core time compare.

| | 4f9a60a0 | 60a10b8a |
|---|---|---|
| branches in ten minutes, all of which passed | 118 | 124 |
| core-seconds of all processes | 2,417 | 2,017 |
| branches a core-hour | 176 | 221, or **1.26 times** |
| the share of boots and prefixes in the clusters' time | 27% | 18% |

The shorter prefixes give 1.12 of that, and the rest is cheaper branches, or chance. **The roofline** is a search with no prefix at all, not even its first boot: 1.38 for snapshots by themselves, and 1.54 with those branches.

We had guessed that the jobs must share fewer boots. These were weighed against the run, and none was built.

| option | would save at most | against |
|---|---|---|
| Begin with one boot, and not one on each core. | No real time: the other cores would wait for it, and then restore it. | A boot serves 50 branches, and eight jobs have 64. |
| Grow all states from one boot, so that each host restores it once. | 1%: the 14 restores took 110 of 4,800 s, and seven would be left. | the same |
| Start from a `run`'s stored trunk. | the first boot, and only after a `run` | A state would need that boot's seed, date and changes of seed. |
| Store more states after `fork_at`. | less than what is left of the 18% after boots and restores | A restore took 8 s on one of these cores, and a save takes longer. Those that take longer to reach are stored already. |

## What failed

- The catalog's keys had a new folder, which the old log on etcd asserted against. The outside check's controllers panicked, and no test that I had run uses etcd. [The new store](one-truth.md) takes any key.
- A discarded snapshot stayed in the store for ten minutes, since only a trim led to a listing. And a damaged one was never discarded, since the store ends such a download as if the link had broken.
- A kept trunk that was found stale came back from its snapshot, if the file had been put back meanwhile. That answer was right, but the rule was not the same in both places. Now both go.

## Checked by a model that did not write it

| tried | result |
|---|---|
| 16 drawn batches of up to 14 files with free computing, each run with `--fresh`, shared, and from the shelf, and then replayed | the same verdicts, seeds, faults, digests, output, traces and captures. Only the count of warps differed, by a few |
| 20 of those files under `start --until` with a caller's fault: fresh, stored, and moved before or after the fault | all the same |
| 18 kinds of change to `files` and to the host's files between two temporary farms | the output of a fresh boot each time |
| 120 runs and starts on three agents, 70 temporary farms on one shelf, and 130 runs across four kills of the leader, several at once | no boot served more than 50 |
| `exec` or `fault` before a start's `--until`; a read-only or full shelf; SIGINT or SIGKILL during a save; an edited root folder; a catalog aged by 12 hours; `real_limit`; the pytest plugin | right |
| `replay --until` with `--strace`, `fork`, `save` and drains | exact |

It found that [`bench` timed restores](bugs/bench-times-restores-for-boots.md), that [a held lock hung runs](bugs/stopped-command-keeps-the-shelf-locked.md),
that [drains can chase a trunk](bugs/rolling-drains-keep-a-trunk-booting.md), and that [cheap trunks lose time](bugs/cheap-trunk-restores-slower-than-it-boots.md). OCI images and Kubernetes were not tried.

Two tests were changed with stored trunks:

- `kept_trunks::a_warm_host_is_chosen_and_its_death_costs_not_even_a_boot` rightly expects the same boot. But its first half had become weaker: the same boot no longer shows that the warm host
  was chosen, since the cold one can restore it. And it killed the controller with no wait for the save that its last line needs. It now checks the host, and waits.
- `--fresh` in `snapshots.rs` is right, and loosens nothing. Without it the second run of each pair would start from the first one's stored trunk, and a snapshot would be compared with its own source. Those that compare digests still count the snapshots that were made.

## What is left

- A copied shelf has a count of its own. Nothing could tell it from the first.
- A search does not start from a `run`'s trunk, since its states name their boots by seed and date.
- A host whose system files differ discards a snapshot that others could have used.
- A snapshot is fetched whole before it is unpacked, and from the store by every host. Agents do not pass it to each other, as they do uploads.

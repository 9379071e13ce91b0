# A search that starts from a run's boot

**Problem.** A search of MySQL spent 40% of its time on boots, just after a `run` had cached one. [Stages](stages.md#searches-and-retries) served searches, but a trunk at `fork_at` did not, since
[a state names its boot](stored-trunks.md#what-is-left) by its seed, its date and its changes of seed.

**The choice.** A search's first jobs ask for the trunk at `fork_at` as a run does, and leave one if there is none. Each takes its seed and date from its record.

| question | options | chosen, and why |
|---|---|---|
| What of a trunk that grew from another file's, and changed its seed on the way? | Refuse it, or report the changes | The record has `seed_changes`. A refusal drops the trunk for everybody |
| How does a later job find that trunk? | By its date, as for a stage, or by the cluster that booted | By the cluster. A search's own boots all have one date, and copying the wrong one would discard it |
| Under which key is it kept, once a later job has restored it? | The file's, or the search's | The search's. It then follows a recording, so a run that copied it would keep the old driver |
| Which jobs borrow? | All that boot, or those before the first verdict | The first. One job in ten is blind and a boot serves 50, so a search would otherwise see its second boot after about 3,000 branches, in place of 500 |
| What of a try with a fault at the very time of the fork? | | It replays the boot. A copy takes only the faults that come after its trunk's time |

A file with a `seed` lends its boot to one job, since the others have seeds of their own. A boot that has served 43 branches has no room for a job's eight.

**What it costs.** The first states all come from one boot, where there was one for each job that began at once. `trunks` and `--fresh` give several.

## Shrinks and `why`

Both already kept trunks along the failure's recording, so each replays its boot once on each host. They could start from the run's stored trunk too, but a folder of results has the episode as it ran, and not the key that its file had.
That would save one boot in 30 to 200 runs, and was not built. `why` now runs one fork of each time first. Before, four forks of one time began together, and each replayed the way there.

## What it gave

`benches/fix_loop.py` runs a PostgreSQL episode, and then searches it for 20 s on three cores of a crowded machine. The builds took turns. The new one was a debug build, so its count of branches does not compare.

| | boots and prefixes, as the search reports them |
|---|---|
| aad84e86 | 20%, 26%, 22% |
| this design | 14%, 9%, 16% |

**The aim of under 15% was met in two runs of three.** One search of only 10 s had 26%. What is left is each aimed job's replay from `fork_at` to its moment, and its forks. This boot takes under a second, so a system with a longer one should gain more. None was measured.

## What a tester found

A model that wrote none of this searched four times after one `run`, on a farm of two hosts: undisturbed, with the leader killed after 1.5 s, with a host killed then, and after both agents had started again.
Each search found the planted failure and lost no run, and each finding replayed from the boot with its digest. The first two had the boot of the `run`. The last two shared another, so the fourth took it from the store.

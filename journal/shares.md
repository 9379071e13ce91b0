# Shares by team, and batches that the farm cancels

**The problem.** Places went to batches in equal parts, so a team that split its night into 1,000 batches got the whole farm. A model that tried the farm as its operator also found no priorities,
and that a CI job's batch ran on after the job was killed.

## Whose turn it is

Each team has a line of batches, and teams have a line of their own (`crates/farm/placing/src/shares`). These rules for that line were weighed, and only the last was built.

| rule | verdict |
|---|---|
| Least use so far, as a decaying sum | It evens out over hours. But it needs a clock and a stored history, and a team that was idle all night takes the whole farm in the morning. |
| Fewest clusters for its weight, counting the one that it asks for | It rounds better, but on a small farm a light team never starts. |
| Fewest measured cores | A team of idle clusters would always be first, and a cap would move with each report. |
| **Fewest clusters for its weight, and then served least recently** | A team that holds nothing is never passed over. Weights do nothing while more teams wait than there are places. |

Nothing is preempted, so a newcomer's share fills as fast as episodes end. A seeded simulation plays 30 teams on a full farm, one with 1,000 batches, with episodes of 10 to 200 s.
Another team's 200 took 0.91 to 1.07 times what they take alone on a share of 2 to 32 places, over ten seeds. On a real agent with tiny episodes, `benches/teams.py` gave 1.00 in one run.

**Weights round to whole clusters.** Weights of 3 and 1 once gave 2.45 and 1.6 running clusters, which looked like a fault. It is the rule: at 3 and 1 the teams are equal, and a fifth place is often the light one's turn.
These are means of 300 readings in 15 s, on one agent with five real cores. The light team was about half a cluster at most above its share.

| episodes | `--cores` | running, heavy and light | the light team's share |
|---|---|---|---|
| `true` | 4 | 2.83 and 1.59 | 1.10 |
| `true` | 8 | 6.52 and 2.63 | 2.29 |
| `true` | 16 | 13.39 and 4.92 | 4.58 |
| a real sleep of 0.5 s | 4 | 131.65 and 44.59 | 44.06 |

**Sweeps had a way round it.** A batch with nothing at work may always fork a branch, so that paused trunks cannot fill a host for ever. With a trunk in each of many batches, a team thus never gave up a core.
While room is kept for another team or a higher priority, such a fork now needs a free core. It needs no more than that, or a team that waits for memory would leave cores idle and the trunks in its way.

The test of that first let rounds run while the branches ended, and failed 7 times of 10 on crowded cores. A cluster that is handing in its results still counts for its team, and has already left most of its core.

**Priorities** are strict, and count only within a team. So nobody gains from inflating them, and a team can starve only itself.

**Caps** count callers' clusters even while they are paused. Otherwise `resume`, `exec` and `forward` would each have to be refused or made to wait. They do not count for the share, or a few forgotten ones would stop a team's suite.
The cost: while its batches fill the cap, a team cannot `start` anything. Letting `start` go first would have allowed twice the cap for a while.
A cluster that borrows idle cores for its lanes still counts as one.

## Cancelling

The leader does all three, so they work for a detached batch, over HTTP, and after a takeover.

- `fail_fast` is checked wherever a batch's end is. The command exits as the failures do, since the episodes that were cut short say nothing.
- `supersede` has a key of its own. A label would have served, but then adding one could cancel work. The older batches are cancelled before the new one is written, so a caller who must ask again leaves none running.
- A tied batch has an owner's lease, as clusters do. Tying it to the stream of verdicts would have ended it at each takeover or restart of a proxy. It is not the default, as the manual has promised that an accepted batch outlives its command.

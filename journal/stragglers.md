# A starved host must not hold up a batch

## The problem

In a load test of 0ff946fc, one host of twelve had a twentieth of its CPU. A batch of 24 episodes took 150 s in place of 12, though 23 were done after 11.5 s. Its verdicts were right, since waiting for a core shows on no clock.

## A second attempt, or a move

The plan was MapReduce's: start a second attempt on an idle core. But here an attempt is a random draw, and the rate of failures is the product.

| option | why not, or why |
|---|---|
| Two attempts, and the first to end counts | A failure that is slower than a pass loses the race, and is hidden. Not built. |
| Choose by the host alone, and let the second attempt count | It looks fair, and is not. Whichever run is under way when a host is found out is likelier to be a long one. If one run in 20 fails and takes ten times as long, a third of those that are dropped are failures. Not built. |
| Replay the first attempt's recording so far elsewhere, and go on from there | It is exact, but repeats the work, and not every run can be replayed. Not built. |
| Move the cluster, as a drain does | Chosen. It is the same run, so nothing is drawn twice, no work is lost, and a wrong guess about a host costs only the move. |

The cost is that the starved host must take the snapshot, with the little CPU that it has. A host that gets none at all falls silent, and its attempts are lost as before.

## Measuring starvation

| option | why not, or why |
|---|---|
| The kernel's count of time on the run queue | It misses a hypervisor's steal. Not built. |
| A probe thread that spins | A thread that mostly sleeps is favoured by the scheduler, and on a full host it competes with the host's own clusters. Not built. |
| The real time of each window, against the CPU time that its guests used | Chosen. The agent has both already, to choose cores. |

Episodes differ in how much of a window is their own CPU time, and machines are shared. So a host is compared with the median machine, and two samples in a row must be low. Agents on one machine are never compared, since a move would gain nothing.

The first threshold was 40% of the median. In the outside record, three agents on four crowded cores then took turns at being starved, mostly with 26% to 38% against 100%. So it is a quarter.

A starved host is not closed: its verdicts are right, and an episode that only it can run should not wait.

## Figures

Four agents had a core each, on a debug build and a machine under a load of about 100. The starved one shared its core with 19 spinning shells, and measured its share as 5%.
An episode computes for 0.3 s. One in 20 fails, by its seed, and takes ten times as long. Each row is one run, with the threshold at 40%.

| episodes | all sound | one of four starved | ratio | moves | lost attempts | failures |
|---|---|---|---|---|---|---|
| 40 | 4.0 s | 5.5 s | 1.38 | 1 | 0 | the same one |
| 200 | 18.1 s | 23.1 s | 1.28 | 0 | 0 | the same six |

Losing one host of four costs 1.33 by itself. Twelve starved or sound hosts with cores of their own were not run.

## What is left

Spread clusters do not move for this. Nor does a trunk that is on its way to a point that its host will keep. A paused trunk on a starved host goes on forking there, and its branches then move one by one.

## Snapshots from agent to agent

A move's snapshot passed through the leader, which relayed about 0.5 GB for each second of its CPU. Now the old agent offers the file on the port that serves chunks of uploads, and only the offer and the small rest pass through the leader.
If the new agent cannot fetch it, it asks the leader again, and gets the snapshot as before. Having the leader choose the route was weighed, but needs one more step before every move, and the agents know better.

## What a tester found

The tester was a model that wrote none of this.

A sound host can be called starved. A guest that read 30,000 of the host's files had two hosts in turn named, at 12% and 10%, and was moved twice. With fewer files, which were in the page cache, the same work took about twice its CPU time.
So the likely cause is that a wait for the host's disk counts as a wait for a core. An idle host also counts as giving 100%, which nobody has measured. No verdict changes, but such a host goes without work for 30 s. The manual now says so.

A cluster with 150 MB was struck when 10 MB of its snapshot had arrived. It moved whole when the new agent or the leader was killed, when the leader got SIGTERM, and when either agent was stopped. When the old agent was killed, the drain exited with 3.

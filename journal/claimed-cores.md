# Cores that an episode claims

**Problem.** 100 Kubernetes nodes took eight minutes to boot, on one core of a host that had 32. [Lanes were taken from charged computing](lanes-for-free-computing.md), since a verdict could depend on which cores happened to be idle.

**Choice.** The episode asks, with `cores = N`. It is admitted with that many, keeps them whenever it runs, and never gives them back for saving too little. So what its guests see depends on the file and the host, as it always has, and not on the neighbours.

| question | answer |
|---|---|
| Refuse a host with fewer cores? | No. A replay must run anywhere, and an example must run on a laptop. Larger hosts come first, and the report has a notice. |
| Which members move? | All. The rule for borrowed cores leaves a member with under a sixteenth of the busiest one's work in the first lane, and a worker is about that small beside its control plane. |
| When does a window end? | After 14 ms as in one lane, and never before 4 ms. On borrowed cores any tick ends it, and 32 lanes have 32 times the ticks. |
| A batch's last episodes, which start early and take turns | Not beside one that claims cores. |

## What it gave

All figures are from a debug build on six cores of a VM whose 32 cores had a load of 50 to 80. So they show directions, and no more.

| 60 Serf agents with links of 2 ms, seconds | the first 5 s | the next 15 s |
|---|---|---|
| one core, in a quiet minute | 3.3, 3.1 | 1.2, 1.3 |
| six cores, in that minute | 2.0, 1.5, 1.3 | 0.7, 0.6, 0.4 |
| one core, beside a busy loop on each core | 6.8 | 2.1 |
| six cores, beside those loops | 5.3, 5.2 | 5.6, 6.9 |
| the same, if members sleep in a lane that has lost time | 5.8, 4.6 | 8.1, 8.1 |

500 Serf agents on those six cores, of which others took about two thirds, had these real seconds for each cluster second. They took 4 GiB.

| first 10 s | joining, to 50 s | calm | 10 s after a third lost power | the next 20 s | the next 30 s |
|---|---|---|---|---|---|
| 6.4 | 2.3 | 0.97 | 3.0 | 1.8 | 0.71 |

That was one run, of the build in which members sleep.

**Claimed cores must really be free.** Each hand-off to a crowded core can wait for a neighbour's whole slice, so six such cores were three times slower than one.
We guessed that the watcher's yields were to blame, and let members sleep while their lane was losing time (27e3dc89, then reverted). That was no better, so a sleeper seems to wait for the slice too. We did not trace it.

On 32 quiet cores, one run of `large_clusters.py serf --members 500 --finish` at 860a8ce1 passed, in 4.9 GiB. A cluster second took 1.17 real seconds in the first 10 s of joining, and 0.13 in calm.
After a third were lost it took 0.44 for the first second, then 0.38, 0.23 and 0.15. A warp's pause was 590 µs at p99, and 40 ms at worst.

## What guests see

The tests of time, timers, short work, preemption, CPUs, orders, pauses, forks and moves ran with `LOCKSTEP_CLAIM_CORES=2`, on two crowded cores. 123 passed, and none failed a check.
`moves::examples_have_the_digests_of_unmoved_runs` had not ended when it was stopped after 200 s. A test with one member has one lane either way.

Races were counted with the programs of `benches/races.py`, beside two busy members, for 12 seeds each way. The machine's load was 150.

| | one core | `cores = 4` |
|---|---|---|
| C threads: runs with a race; races in all | 12; 106 | 12; 126 |
| Python, brief: the same | 3; 7 | 10; 22 |
| a job that chases pointers, in µs, five runs of 500 rounds | 138 to 1,058 | 320 to 861 |

So the brief race showed three times as often on claimed cores. The job's figures are only noise, and Java's race was not counted. `benches/idle_cores.py` makes the comparison on a quiet machine.

## Not built: hearing one window while the next runs

Members stand still while the agent hears what they did. While 500 Serf agents joined, its thread had 538 samples beside about 19,000 of the members, or 2.8%. That would turn a gain of 11 into 8.4.

But little of it can wait. The next window needs each member's status, every packet that was not collected, and every stop that a guest asked for. Memory is measured while a member is parked.
What could wait is digests, output and the timeline, and those functions each had under a twentieth of its samples. The rest was spread over reading statuses, listing processes and looking for deaths.
So we took the cheaper steps: windows are longer, and packets on slow links end none. A profile on 32 quiet cores should decide what comes next.

# One sweep on the whole farm

## The problem

A fork shares memory with its source, so it runs on the source's hosts. At 3e5d2b2 all of an episode's branches grew from one boot, and
400 drawn branches of the etcd example took 39.5 s on a farm of 60 machines, 59 of them idle. Each branch also ran from `fork_at`,
however late its first fault came.

## Three ways to use more hosts

Copying a paused cluster's memory to another host was ruled out on paper: hundreds of megabytes for each host, and a way to rebuild
every process from outside. The other two are both built, since they answer different needs.

- **Several trunks.** Each boots wherever there is room. It needs no replay, and gives variety too.
- **One trunk on several hosts.** Another host replays its recording. This keeps the promise that branches have one past, and evens
  out the end of a sweep when trunks finish at different times.

`benches/sweep.py` ran 100 branches of that example on agents with two cores each of a 32-vCPU EPYC. Other work kept its load average at 40
to 60, so the agents had well under two cores, and each figure is one run.

| agents | trunks | seconds |
|---|---|---|
| 1 | 2 | 39.9 |
| 4 | 4 | 22.3 |
| 4 | 1, replayed on three | 26.4 |
| 12 | 1, replayed on eleven | 7.2 |

Replaying starts later, since the trunk must reach its fork before anyone can follow it. With 60 agents, 10,000 branches of two sleeping
members took 11 to 19 s and used every agent, with 200 trunks or one, and with exact or late forks. The leader used 2.5 to 4 ms for each.

A replica is added only while a trunk has more branches waiting than its replicas' hosts have cores. Without that bound, every core that
came free near a sweep's end would start a replay that nobody would use.

## Forking late

A trunk goes from one branch's first fault to the next, and is forked at each. For 100 branches with faults anywhere from 20 to 500 s of
a 540 s etcd episode, `perf stat` counted 357 s of CPU when forked at 20 s, and 200 s when forked late. That is 0.56, where the branches'
lengths alone give 0.54.

Late forks and replay pull against each other: a replica can go only where the trunk has been, and the trunk goes on only as fast as its
own host takes branches. We considered letting whichever replica is in front extend the recording, a step at a time. That makes every
step of every replica wait for a transfer of the recording, and needs an agent to take a longer one in mid-run. So the first replica runs
straight on to the last fork, and leaves the branches behind it to replays. It does that only if the work that is waiting is more than
twice that run for each of its cores.

## When the trunk's host dies

With one trunk on four agents, we killed the first agent at 4 s. Its two running branches had their verdicts 4.5 and 4.8 s later, of which 3 s
is the wait for a host whose link has closed. The sweep took 27.5 s against 26.4 s.

## What we got wrong

**The recording was at first known only to the leader that took it.** After a takeover, a branch that had lost its host booted the trunk
again, and a sweep of one trunk had two pasts. Its digest is now a key in the store.

**Killing nodes at random marked branches flaky.** A copy whose leader dies before committing it ends by itself, and that was counted as its
own failure. It is now the farm's.

**A search stored every run and then deleted most.** Each cost the leader 8 ms and 136 KB of writes in a debug build. Now a run in which
nothing failed keeps its output on its host until the search has heard of it and wants it: 2.4 ms and 17 KB. Failures are still stored
first, since a finding must never point to results that were lost on the way.

## Hosts that cannot follow

| what happens | what the farm does |
|---|---|
| A host cannot follow the recording, as with another CPU or other programs. | It gets none of that trunk's branches. After three such hosts no more are tried. |
| A host fills its disk, or fails at its own work, as it follows. | It gets no more of that recording. If no other host has the trunk, that counts as a lost attempt instead. |

# How much work a host is given

**Partly replaced:** caps no longer [spread a batch's cluster](small-hosts.md#the-mend), and [a batch's last episodes](last-wave.md) may outnumber the cores.

## The problem

A warped cluster keeps a core busy, and a cluster in real time may use a thousandth of one. A fixed count of clusters
for each host is wrong for one or the other. So each cluster is charged its measured share of a core, and a new one is
charged what its kind has used, or a whole core if that is not known.

## What we got wrong

**An ended cluster freed its whole core at once**, so that the next could boot while its output was uploaded. With 40,000
episodes of a few milliseconds each, booting was faster than uploading. After one second 2,477 clusters were in flight
and 103 had verdicts. The agent then used up its 20,000 descriptors, could not open a new link, and was declared lost.
An ending cluster now keeps a quarter of a core, which lets one overlap with the next and no more, and descriptors count
as room. The same batch then had about 50 in flight on 32 cores.

**Use was first the time that guests ran.** On a machine with a load average of 50, an agent limited to one core was
given four spinning clusters: the time that they waited for a core did not count, so each looked mostly idle. A crowded
host attracted work. Counting the wait still left two, probably because a slow boot looked idle too. Use is now all the time for
which the cluster's thread is not asleep, and that gave one.

**The default memory cap is not a size.** A cluster was first spread if its members' caps added up to more than a host
had. Forty members at the default of 1 GiB would have been spread over hosts of 32 GiB, at a great cost in speed. Only a
cap that the file sets, or measured use, counts now.

## What breaks first past 1,000 agents

`benches/many_agents.py` put 5,000 sleeping clusters on 1,000 agents, on a shared 32-vCPU Intel Xeon VM with a load
average near 40 from other work. [The figures](earlier-figures.md#the-farm) point to these limits, in order. Only
the second was actually reached.

1. **Process ids, on one machine.** The farm took 22,725 of the default 32,768: three for each agent and four for each
   cluster. About 7,500 clusters would use them up. Real hosts do not share them.
2. **The rate of starts.** All 5,000 submitted at once took 3.3 s to start, so a burst of more than about 1,500 misses
   one second on this machine. We did not separate the cost of booting from the controller's.
3. **The leader's one lock.** It used 0.4 to 0.6 of a core in all, with 1,000 links and episodes passing through. Each
   round of placing walks every host and cluster, and a round follows each report while anything is queued. That grows
   with the square of the farm, and would be the first thing to change.
4. **The leader's network.** All output passes through it on the way to the object store. The etcd episode's is 270 KB,
   so 35 a second is 10 MB/s. Agents could upload to signed URLs.

## What holds the last of 300 long episodes back

On 60 machines, 300 long episodes took 204 s where their median was 160 s. We suspected that some waited in the queue, or that some hosts
got more than their share. Neither is so. With 60 agents of 8 cores each on one machine, 3e5d2b2 gave every agent exactly five of 300
eight-member episodes, and all ended within a second of the first, in a first wave and in a second. One that had waited for a core would
have ended at about 320 s, not 204.

That leaves the hosts, whose speeds differ by up to a factor of two. On such a farm the profile, which computes until a time on its own
clock, ran at 3.29 times real time at the median and 3.24 at the slowest. The etcd episode, which has a fixed amount of work, ran at 40 and
23. A batch that fits in one wave ends when its slowest host does. This is an inference: we did not have the 204 s run's figures by host,
and `benches/farm_load.py` now prints them.

Weighting placement by a host's speed would not help, since one episode on the slowest host is enough. Only leaving such hosts empty
would, which fills the others and slows those. We did not try that.

## The rules of placement

Agents report each part's share of a core, its processes and its memory, with what the agent itself keeps of its episode, record and recording. A cluster is admitted where there is room for what its kind
has been measured to use; an episode that the leader has not seen counts as one core and 32 MiB a member. So warped
clusters get a core each, clusters that mostly sleep in real time share one, and the rest wait in the queue. Time spent
waiting for a core counts as use, so a slow or crowded machine gets less.

- Episodes are of one kind if their members are the same, apart from those that start at or after `fork_at`. Until one has had a verdict, each gets room to grow:
  half as much again as the largest so far, and at least the `memory` caps that it sets, of which only an eighth counts past the first GiB. On a machine that has nothing else from the queue, it needs none.
- A cluster stays on one host unless it sets `spread`, since a spread one shares no boot, takes a core on each host and is often much slower. If it runs out of memory with a host to itself,
  its kind goes to a larger host, or to as many as its caps need. Members are dealt to hosts in turn, in file order.
- A host that is too small for a cluster gets it only if no open host is large enough. Among those with room, hosts that could hold its caps come first.
- A host that refuses an episode, as for lack of its program, gets no more of it, nor of its batch's others that need the same programs. The episode fails as bad input only when every host has refused. It waits for one
  that is silent or draining, for ten minutes for one that was lost (a new leader begins those again), and for as long as it takes for the first eight that have run it in this batch.
  A spread episode that finds too few other hosts offers those that refused it other members.
- A tenth of each machine's memory is never promised, nor an eighth of its process ids. A host with under 32 MiB of free disk, or whose disk takes no writes, gets no work.
  A trunk there moves once, if another host is open. Otherwise it runs one branch at a time, and is given up if one is lost or the disk is quite full.
- A host keeps room for one branch beside its trunks. A branch counts as at least as large as its trunk's processes. Together they may have 8,192 processes on a host, and are admitted up to three quarters of that.
- On a farm of one host, a batch's last episodes start early, up to as many again as it has cores, or half as many before its first verdict. Towards its end, so does one whose trunk came after smaller episodes had taken the cores. The agent pauses those that seem nearest their end, for
  seconds at a time, so all end together. That shows on no clock, and counts against no `real_limit`.
- Nothing starts while 2,048 parts are starting or handing in their results, with at most 16 counted for each host, and no start for over 30 s. So an overloaded farm gets slower, and its batches say so.
- Agents on one machine share its cores and memory. `--cores` sets how many cores may be kept busy.
- `lockstep start` does not queue. It ignores CPU, and fails at once if no host has the memory. Up to eight hosts may refuse it in turn. Once it runs it has no second attempt, so its caps
  spread it, unless a batch has shown that its kind fits one host.
- `lockstep drain HOST`, or SIGTERM to its agent, [moves its clusters](../docs/how-to/snapshots.md#moving-clusters-off-a-host) and drops its kept trunks. After `drain` it stays drained however long it is off.

# The suite at full size

The target is 10,000 kubeadm episodes in ten minutes on 60 hosts of 32 cores, and 100,000 in an hour. **It is missed.** On that many cores, 5,760 episodes took **563 s from cold, against a limit of 357.**
That is 36,858 an hour. Every file got one verdict, all were right, and no attempt was lost.

## The question

On 1,920 cores, how long does a cold suite of three files a core take, beside its limit, and where does the rest of the time go?

Neither one machine nor [twenty](whole-farm.md) can tell. One leader and one store must take twelve times the snapshots and results, the files must reach every host, and the slowest of 240 hosts sets the end.
Mock hosts have tested the leader's queue at this size, but they move no files or snapshots.

## The run

**It is one run,** of a release build of 9e8a4f12 with every setting at its default: `benches/suite.py --files 5760 --seed 64`, from an empty store and empty caches. The nodes' image had been built.

- **The hosts were 240 VMs of 8 vCPUs and 32 GiB,** since none of 32 cores was to be had in that number. So the cores are full size, and the hosts are four times as many. All were EPYCs of family 25, model 17.
  Their networks were tunnels, at least 4 ms apart, which use the hosts' own cores. Other tenants took 3% of the median host's time, and 36% of the worst one's.
- One more such VM had the controller and the command.
- **The store was SeaweedFS, on ten VMs of 4 vCPUs** that the limit does not count, with its index beside the controller. It kept one copy and did not flush. A tenth of the hosts used each VM's S3 gateway.
- For the profile below, `perf` sampled the controller from 270 s on. `status` was read every 10 s, and the metrics every 3 s.

The first plan was a folder on the controller's disk, as for twenty hosts. A trial on three hosts ruled that out. A result takes about 6 MB and a boot's snapshots 350 MB, so the suite needs over 70 GB, and the disk had 23.

## Where the time went

These tables are by `benches/time_spent.py`. The limit takes each episode to need the time that it had. No episode can begin before a boot has ended, so that is the quickest boot and then all work on all cores, or else the longest episode with its boot.

|  | seconds |
| --- | --- |
| 5,760 episodes on 240 hosts with 1,920 cores, from 1,999 boots | 563 |
| the quickest boot, 26 s, and then 611,080 core-seconds on all cores | 344 |
| the longest episode, with its boot | 357 |
| **the limit,** which is the larger of those two | **357**, or 0.63 of the run |

So the run took 1.58 times its limit. **That limit is kind,** because it counts the time of needless boots and of slow hosts as needed. Without those boots its first line would be about 300 s, and the run 1.9 times that.

| the second at which a host | half of the hosts | 90% | the last |
| --- | --- | --- | --- |
| has its files and a base run, and its cores are full | 85 | 87 | 91 |
| gives its first verdict | 209 | 256 | 410 |
| has full cores for the last time | 423 | 452 | 502 |
| gives its last verdict | 472 | 505 | 563 |

Half of the verdicts had come at 330 s, 90% at 448 s, and 99% at 502 s. `lockstep failures` then put the 576 intended failures into their six groups in 0.06 s.

| the cores' time up to 505 s, when 90% of the hosts were done | share |
| --- | --- |
| computing | 64.1% |
| sending and receiving, in interrupts | 0.4% |
| on disk | 0.0% |
| waiting for the VM's host | 4.4% |
| waiting for files and boots | 15.4% |
| waiting between episodes | 4.0% |
| waiting with nothing left to start | 11.7% |
| received by the median host | 1,999 MiB |

Of all the cores' time, the agents' own processes took 3.3% and the tunnels 0.5%. Both count as computing.

| the last verdicts of the last hosts | host | ended at | own seconds | why |
| --- | --- | --- | --- | --- |
| e5147-writes.only | h54 | 563 | 180 | it started late, or waited for its turns |
| e5439-writes.only | h22 | 561 | 162 | it took 1.7 times as long as its like |
| e5182-writes.only | h160 | 555 | 172 | it took 1.7 times as long as its like |
| e4939-writes.only | h212 | 540 | 169 | it took 1.9 times as long as its like |
| e5712-writes.only | h119 | 539 | 181 | it took 1.6 times as long as its like |

| the slowest episodes, where the median took 101 s | host | ended at | own seconds | why |
| --- | --- | --- | --- | --- |
| e124-scaling.only | h171 | 447 | 341 | it took 3.6 times as long as its like |
| e141-eviction.only | h172 | 475 | 318 | its host takes 1.47 times as long; it took 1.6 times as long as its like |
| e035-volumes.only | h156 | 425 | 304 | its host takes 1.22 times as long; it took 1.9 times as long as its like |
| e092-writes.only | h113 | 423 | 299 | its host takes 1.19 times as long; it took 1.9 times as long as its like |
| e2028-rollout.only | h65 | 410 | 292 | its host takes 2.58 times as long |

The slowest 1% are 58 episodes, which took 232 to 341 s. For 46 of them that includes a boot of their own, and 19 of those ran on four hosts that took 2 to 2.6 times as long as the others. The slowest 1% did not set the end.

### Why the last were last

**They had more work, and started late.** Of the 44 episodes that ended after 505 s, 23 cut off one of three control planes, after which an API server [retries as fast as it can](last-wave.md).
The suite has 147 such episodes. They took 193 s at the median, where others with three control planes took 129.

The last three were placed by 305 to 315 s. Each then waited over a minute for its base run, and was moved once during its partition. No fault and no slow host was the cause.

## What stands in the way

The first three are the 206 s between the run and its limit. The fourth is the limit itself. None was changed, so the gain of each is not known.

### 1. No core works for the first 85 s

| from | to | what happened |
|---|---|---|
| 0 s | 32 s | The command read the 5,760 files, and packed and uploaded 382 MiB. It used 28 s of CPU time, on one core at a time. |
| 32 s | about 50 s | The leader placed 1,920 clusters at once. It used nearly two cores, and counted itself overloaded for 17 s up to 80 s, with delays of 5 to 6 s. Its open files rose from 272 to 8,402. |
| about 45 s | 85 s | The files reached the hosts, most of them after 60 s, and were unpacked. The hosts' cores were under 10% busy. |

The spreading of files works: the hosts received 91 GiB, and the store's machines and the controller's sent under 2 GiB. The leader was not profiled this early, so we do not know what held it.
The controller was allowed 20,000 open files. Twenty hosts were full at 66 s, but that included a boot. Here the boots only began at 85 s.

### 2. The plan of boots gives way on a long queue

The shapes need about 120 boots. There were **1,999, and 1,804 of them served one episode.** Only 70 served their 50.

The cause is read from the code, and the counts fit it. A round of placing passes over at most 1,000 waiting episodes, or two for each core, which is 3,840 here (`MAX_AWAITING` in `placing/round.rs`). Any episode beyond those boots wherever there is room.
That leaves 1,920, and so every core got a boot: 42 with three control planes, which come first in the queue, and 1,878 with one. Twenty hosts had 480 files, and never reached the bound. **Any batch of three files a core reaches it above 333 cores.**

Those cores had nothing else to do at first. But it cost in three ways:

- An episode with one control plane took 112 s with a boot of its own, and 69 s without. The boots that the long episodes waited for shared their hosts with seven others.
- **The longest episodes ran last.** Short ones held all cores when the long ones' base runs were ready. The 1,800 with three control planes started at 285 s at the median, and only 197 before 200 s.
- **The store took 199 GiB.** By the trial's sizes, the results and the needed snapshots are about 75. Half of it came between 120 and 260 s, when the needed snapshots had to travel.

A restore took **22 s at the median, 44 s at 90% and 89 s at most,** where on twenty hosts it took 5. There were 2,339, which is ten for each host, and agents dropped 1,913 cached base runs for room. From 190 to 270 s the cores computed for only 75 to 86% of the time.
The store's VMs were 52 to 63% busy then, and three of them lost another fifth to other tenants. Agents gave up a signed URL 67 times because the bucket had moved nothing, and the leader carried 13 GiB, some of that for the command.
So a larger store might have hidden part of this cost. That was not isolated.

The next thing to try is to pass over a shape's episodes all at once, so that the bound counts shapes. The three-control-plane episodes would then start first, which should also shorten the tail.

### 3. The last 115 s have a tenth of the verdicts

The cores computed for 90% of the time at 400 s, 33% at 450 s, and 8% at 500 s. The leader made 313 moves, but a move cannot shorten an episode that already has a core.
An episode of 190 s has to start 190 s before the end, and the order of the queue does not know which episodes have a storm.

### 4. These cores are too slow for the target

An episode took 105 core-seconds on average, or about 90 without the needless boots. 100,000 an hour on 1,920 cores allows 69. **So even at the limit these hosts would give 66,000 to 77,000 an hour.**
By the same arithmetic, 10,000 episodes need 8 to 10 minutes at the limit, and would have taken about 13 as this run went. Neither size was run.

## What was not in the way

- **The leader, once the first wave ran.** It used 560 s of CPU time and at most 978 MiB, and was overloaded for another 9 s. In 20 s of samples from 306 s on, placing took 24% of its time, and writing the catalog's entries as JSON 14%.
- **Memory.** No host had less than 4.4 GiB available, and Linux killed nothing.
- **Sick hosts.** None was lost or closed. Two were called starved, and their clusters moved. All 61 audits that had ended by 545 s found the same result.

## Twenty hosts again

Twenty such hosts then took up [two questions that were left open](whole-farm.md#the-questions-for-many-machines): whether this build reaches 0.9 of the hosts' own rates, and what it costs to lose two of them at peak.
The build was the same, and SeaweedFS had two VMs. Alone, on 24 files of seed 65 and a temporary farm, the hosts gave 175 to 320 episodes an hour, and **5,187** in all.

Both runs had the 480 files of seed 66, from an empty store and empty caches. **Each is one run,** and they came in this order. All 1,440 verdicts, with the hosts' own, were right.

| run | seconds | the limit | episodes an hour | share of 5,187 | boots | moves | lost attempts | half and 90% of the hosts were done at |
|---|---|---|---|---|---|---|---|---|
| plain | 411 | 333 | 4,202 | **0.81** | 16 | 58 | 0 | 348, 376 |
| two hosts are destroyed at 178 s | 368 | not counted | 4,701 | 0.91 | 15 that gave verdicts | 59 | 29 | 354, 366 |

**The share of 0.9 is missed** in the plain run. Its last two episodes again cut off one of three control planes, and the last ran alone for 30 s.

**The run that lost two hosts was the quicker one,** so two runs differ by more than the loss costs, and these cannot say what it costs. We did not find out why. Its median host was full at 42 s where the first run's was at 55, and it had no tail.
The two hosts had 9.8% of the sum. The leader gave them up after 10 s, and their 29 episodes ran again, the last of them until 366 s. Slowing a host was not run.

| the slowest 1% of episodes | their own seconds | the median |
|---|---|---|
| plain | 333, 236, 224, 217, 212 | 76 |
| two hosts are destroyed | 266, 262, 233, 229, 226 | 75 |

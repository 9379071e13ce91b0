# Twenty hosts as one

Twenty hosts gave [0.71 of the sum of their own rates](many-machines.md), with idle cores at the end and 137 boots where a dozen would do. The target is 0.9.
**It is missed: the best of three runs gave 0.84,** with the 12 boots that its shapes need. [The manual](../docs/internals/farm.md#planned-boots) says how the two plans work.

## The questions for many machines

On one machine, agents share a page cache, a disk and a loopback, and their cores are equally fast. So that cannot tell:

1. On 20 hosts of unequal speeds, does a cold suite reach 0.9 of the sum of their own rates?
2. Is it quicker to boot each shape once and send its snapshot over a real network, or to let each idle host boot its own?
3. What does it cost to lose two hosts at peak, or to slow one down?

Three hosts come first, which is the least that pass snapshots among themselves, to try the scripts. Twenty is the least that has two in a tenth.

Only the first was answered. Mending what the runs showed took the time that was meant for the others.

## The runs

The hosts were 20 EPYC VMs of 8 vCPUs and 32 GiB, with tunnelled networks, at least 2 ms apart. They were unequal: alone they gave 140 to 270 episodes an hour, and **4,187** in all.
One more had the controller, its store in a folder, and the command. Full size is 60 hosts of 32 cores, and [a later run](full-size.md) had that many cores.

The suite was that of aad84e86, with 480 files and `--seed 21`, from an empty store and empty caches. A host's own rate is for 24 files of another seed, on a farm of that host alone, once.
The agents were a release build of aad84e86's time with the agent's share of 4b37a5ba. The controller and the command were optimized development builds, with each row's changes on that same base.
**Each row is one run,** and all 1,920 verdicts, with the hosts' own, were right. These rates cannot be compared with the earlier ones, whose cluster and hosts were others.

| the controller has | seconds | episodes an hour | share | boots | moves | lost attempts |
|---|---|---|---|---|---|---|
| 4b37a5ba and 832721f6 | 602 | 2,871 | 0.69 | 15 | 103 | 0 |
| and 502b9710 | 550 | 3,139 | 0.75 | 12 | 155 | 20 |
| and a move costs 80 ms a process, in place of 15 | 493 | 3,506 | **0.84** | 12 | 91 | 0 |

For the third, that one constant was changed in the binary, since there was no time for a build. c4f2de41 has it, and also checks of memory that **no run on many machines has tried.**

- **The first run gave hosts up to 24 clusters and more.** A host's allowance was in cores, and a cluster that waits for its turn seems to need little. So each look at the farm allowed more. Starts are now counted.
  Two trunks waited minutes for a core for their only branch. They made the batch's end look far off, so nothing else seemed worth a move while half the hosts were idle.
- **The second lost a host by its own doing.** With 18 clusters and moves under way, its memory ran out, and Linux killed the agent. Another host ended one cluster for the same reason. The lost episodes ran again, and were the last to end.
  A moved cluster shares nothing with its trunk, and a save takes as much memory again. Neither was counted.

## Where the time went

This is the third run, by `benches/time_spent.py`. The limit takes each episode to need the time that it had. No episode can begin before a boot has ended, so that is the quickest boot and then all work on all cores, or else the longest episode with its boot.

|  | seconds |
| --- | --- |
| 480 episodes on 20 hosts with 160 cores, from 12 boots | 493 |
| the quickest boot, 23 s, and then 53,159 core-seconds on all cores | 356 |
| the longest episode, with its boot | 412 |
| **the limit,** which is the larger of those two | **412**, or 0.84 of the run |

| the second at which a host | half of the hosts | 90% | the last |
| --- | --- | --- | --- |
| has its files and a trunk, and its cores are full | 66 | 74 | 80 |
| gives its first verdict | 210 | 295 | 353 |
| has full cores for the last time | 392 | 408 | 418 |
| gives its last verdict | 409 | 440 | 492 |

| the cores' time up to 440 s, when 90% of the hosts were done | share |
| --- | --- |
| computing | 74.5% |
| sending and receiving, in interrupts | 0.2% |
| on disk | 0.5% |
| waiting for the VM's host | 3.4% |
| waiting for files and boots | 11.5% |
| waiting between episodes | 1.1% |
| waiting with nothing left to start | 8.9% |
| received by the median host | 1,890 MiB |

| the last verdicts of the last hosts | host | ended at | own seconds | why |
| --- | --- | --- | --- | --- |
| e337-writes | h16 | 492 | 250 | it took 1.5 times as long as its like |
| e459-writes.only | h19 | 488 | 233 | it took 1.7 times as long as its like |
| e477-rollout.only | h14 | 440 | 157 | it started late, or waited for its turns |

| the slowest 1% of episodes, where the median took 93 s | host | ended at | own seconds | why |
| --- | --- | --- | --- | --- |
| e003-jobs.only | h10 | 394 | 361 | its host takes 1.58 times as long; it took 1.5 times as long as its like |
| e014-jobs | h12 | 301 | 272 | it took 1.6 times as long as its like |
| e282-writes | h11 | 397 | 252 | it took 1.4 times as long as its like |
| e250-rollout.only | h3 | 396 | 252 | its host takes 1.40 times as long |
| e337-writes | h16 | 492 | 250 | it took 1.5 times as long as its like |

**What stands in the way is the tail.** All but two episodes had ended at 440 s, which would have been 0.94. Both of those cut off or kill one of three control planes, after which an API server [retries as fast as it can](last-wave.md).
They ran for 250 and 233 s, and both grew from the slowest boot. That took 161 s on a slow host, where the other three of such clusters took 70 to 108. The plan has no boot to spare, so 24 of the longest episodes had to wait for it.
They then waited over a minute more, for a place or for their turns. We did not find out which. The next thing to try is a second boot wherever one has taken much longer than its like, which would cost a boot more than the shapes need.

The other loss is the start: 66 s until the median host is full. The command takes about 15 s to pack and upload 1 GB, and a host alone pays that and its boots too.
A restore took 5 s at the median and 17 s at most, with its fetch, and there were 77.

## Boots

| option | |
|---|---|
| Each idle host boots each shape, as before. | It needs no snapshot, but takes 80 boots here, and cores that other batches could have. It was not run on these hosts, so **we do not know that it is slower** on an idle farm. |
| Give each family of 50 a key of its own, and start its first episode early. | Argued. A family would land on the next 50 free cores, so nearly each episode would need a restore. |
| Start the waiting episodes at once, and let their agents wait for the snapshot. | Argued. They would hold cores that shapes with a quicker boot can use. |
| **Boot while the stock is short of what the batch still needs.** | Built. The leader lowers its own count of a boot's branches as it places launches, and takes the lesser of that and the catalog's. So it needs no record of launches that have yet to claim theirs. |

Files are sent ahead because a host with no launch would otherwise begin its download only when the boot ends. What that and the snapshots' route between agents gain by themselves was not measured.
A shape that is far down a long queue gets its boots only when the first of its episodes comes near the head, so cores may wait for one boot there.

## The end

`simulation_of_finishes.rs` steps suites of three episodes a core, with no boots. Three in ten take 110 s and the rest 60, each within 20%. Hosts differ by up to half, and a move takes a core for 6 s.
These are the shares of the least possible time, as the mean and the worst of 20 seeds.

| hosts and cores | trouble | each starts when a core is free | planned | moves |
|---|---|---|---|---|
| 20 of 8 | none | 0.82, 0.79 | 0.98, 0.96 | 14 |
| 20 of 8 | two die | 0.83, 0.80 | 0.98, 0.98 | 13 |
| 20 of 8 | one becomes four times slower | 0.53, 0.45 | 0.97, 0.95 | 44 |
| 20 of 8 | a new leader forgets all paces | 0.82, 0.79 | 0.98, 0.92 | 17 |
| 16 of 2 | none | 0.84, 0.80 | 0.96, 0.94 | 9 |
| 6 of 4 | one becomes four times slower | 0.62, 0.47 | 0.95, 0.83 | 16 |

**The model was too kind.** It has no storms and no memory, its agents know what each cluster has left, and the real farm made six times its moves.

These came up on the way, for 20 hosts in that model:

- Starting early until a host had twice its cores gave 0.95, and 0.85 at worst. Those that take turns end together, so the next episode found no place until the very end. A host now waits until all that it is dealt will fit.
- A margin of 1.2, 1.4 or 1.7 times an episode's length gave 0.977, 0.978 and 0.968. With two deaths it gave 0.98, 0.97 and 0.94. We took 1.3.
- One pace for a whole episode needs a long memory, or a host in a costly stretch looks slow. With a half-life of 60 s a slowed host cost 0.94. A pace for each stretch of cluster time allows 20 s, and gave 0.96.

## What three hosts showed

72 files took 659 s there, with development builds as agents, against a limit of 516.

- [The command took a third of a second for each file](bugs/each-file-asked-python-where-it-lives.md) before it submitted any.
- **The longest episodes started last.** [Their order](longest-first.md) went by CPUs, and with the `[kubernetes]` table one control plane and six workers have 16, where three control planes and three workers have 15 and take twice as long.
  It now goes by CPUs times the cluster time that a file allows for its boot. Both changes are in all the runs on twenty hosts, and in the hosts' own.

## What a tester found

The tester was a model that wrote none of this. It used three controllers and seven agents of one core on a crowded machine. Two agents shared their cores with spinning shells, so that clusters had reason to move.
Most batches shared a boot. A fifth of the episodes were to fail, and each printed a numbered line for each round, so a repeated or missing stretch would show.

Leaders were killed, stopped and frozen. Agents were killed, stopped, frozen, drained and cut off from each other. Some batches were cancelled, and some had a second batch beside them. A fault came as soon as a snapshot was seen on two hosts, or else after a random wait.

| build | a cluster's size | batches | verdicts | faults (at a snapshot) | moves, with drains' | lost attempts |
|---|---|---|---|---|---|---|
| release, before these fixes | 30 MiB | 27 | 265 | 26 (14) | 26 | 8 |
| development, with the fixes for memory | 180 MiB | 17 | 189 | 41 (25) | 40 | 14 |

No verdict was wrong, doubled or changed, and only a cancelled batch lacked one. Every output was whole. Twenty lost attempts were on lost hosts, and two were put down to a change of leader. Those two were not traced.

Reading the code, and then aiming at what it suggested, found three bugs that these random faults had not:

- [The checks of memory were too weak](bugs/last-moves-ask-for-more-memory-than-a-host-has.md), and now have a seeded test.
- [A restore did not evict idle base runs](bugs/drain-loses-a-cluster-to-a-cached-base-run.md), so a drain could lose a client's cluster.
- [A move to a stalled disk held up its batch](bugs/move-to-a-stalled-disk-holds-up-its-batch.md).

For memory, each agent posed as a small machine, and was told what its processes and their memory files really took. The base run had 400 MiB of files, and a branch about 10 MiB of its own. Each row is one run of the same three batches.

| a host has | the checks | moves | refused for memory | least free | the batches took |
|---|---|---|---|---|---|
| 1,000 MiB | before | 7 | 6 | 159 MiB | 111 s |
| 1,000 MiB | after | 0 | 0 | 572 MiB | 102 s |
| 1,600 MiB | after | 9 | 1 | 340 MiB | 117 s |

No host ran out in these runs, so the overcommitment is shown only by the seeded test. The new checks allow fewer moves on full hosts, and **no run on many machines has tried them.** They may lower the share of 0.84.

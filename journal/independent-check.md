# Checking the promises from outside

## The problem

The project's tests were written beside its code, and share its blind spots. So [`checks/`](../checks/README.md) was written from
the promises and the manual alone. It sees only what a caller or a guest can see.

## Choices

**Guests' readings against the warp log.** An allowance for lateness cannot find a small error, and a tight one fails on a loaded
machine. So the sharp rules compare two sources that need no allowance: no guest may read a time inside a logged warp, and no
warp may pass an armed timer, a packet, a flush or a hold. Only lateness that no warp caused has an allowance, of 100 ms.

**Network namespaces, not proxies.** An agent advertises the address on which it listens, so no proxy can stand between two
agents. Namespaces also put the nodes off loopback, so the same TLS paths run as on real machines. A PID namespace round it all
makes every stray process visible.

**Faults are planted in a real record**, since planting them in the product needs its source. Once, the whole chain was tried too:
the embedded store was put back to an older copy, and `one_verdict_each` and `verdicts_stay` both fired.

## What it found

We expected faults in the barrier, and found none. No run showed a split cluster, an early or late timer, a late or lost packet, a
warp in a hold or a flush, or a lost, double or wrong verdict. Every fault was in what a controller says, or keeps, after a failure.

| fault | how often | now |
|---|---|---|
| With a host out of reach, a status came from its last heartbeat. A cluster paused at 54.3 s was next "running" at 30.9 s. | about 10 times a minute | fixed by 521b292 |
| A fork's reply gave its members an offset of 0. | most forks | fixed by 521b292 |
| The reply to `resume` gave members different offsets. | 5 times in 4 minutes | fixed by 521b292 |
| A fork whose source lost its host got 404. | 4 times in an hour | fixed in 990e357 |
| A fork of a running cluster got 503 on a healthy farm with slow links. | twice in one calm round | not seen since 99cdbb6 |
| `rm` of a cluster that ended during a change of leader got 409 for ever. | once | fixed in 752a851 |
| A leader that was paused and replaced answers from its old memory as it wakes: 404 for a finished batch, and empty lists. | once by chance, and every time when aimed at | fixed: a leader answers only within the lease of its last commit |
| Results that a leader stored just before it lost its store were never deleted. | 47 folders in 20 minutes | fixed in 2f919c5: the next leader deletes them |
| A failed cluster's clock reads lower than before, or 0. | after most changes of leader | fixed in 2f919c5: a reading is stored before it is given out |
| A failed cluster's members on the lost host have a lower offset than before. | most failed clusters | fixed in ccaeac3 |
| A removed batch's output can be read until it is deleted. | 34 of 127 batches on S3 | fixed in ccaeac3 |
| Submitted episodes outlive their batch. | 0.6 MB a minute | documented: they go after `--retention`, and at least a day |
| Keys stay in etcd after all work is removed. | 1 to 3 in a run | fixed in 2f919c5 |
| An idle node's memory does not come back. | see below | within its allowance since e7f00ac, which caps the arenas at four |
| If a controller that keeps results in a folder loses power during a removal, the output stays and can be read again. | once in 17 power losses, and twice in 19 when aimed at | fixed in b53b839 |

For submitted episodes the rule follows the manual. For a while it also excused a failed cluster's clock, and allowed four keys
and 16 MiB of results. Those allowances are gone.

**The removal that came undone** showed only on real machines, since a killed process keeps its page cache. The batch itself stayed
404, while its cluster's status and logs answered. The store had forgotten the results before their deletion was flushed. To aim at
it, 24 callers ran and removed one-line episodes on the embedded store while its power was cut every 6 s. On e42ae69, 2 of 1,675
removals came undone in 19 power losses. On b53b839, none of 3,302 did in 44, where the old rate would give about four.

**Deleting from S3 is slow.** No rule bounds it, but on real machines about 7 verdicts' results went each second, from SeaweedFS
on two cores. The last went 111 s after the last removal.

## The runs

One machine is 4 cores of a shared 32-vCPU Intel Xeon VM, under other load. The real machines were six 2-core VMs and a 4-core
one for the recorder. They carried two farms at once, one on the embedded store and one on three etcd members and S3.

| run | commit | faults | verdicts | forks | warps checked | violations |
|---|---|---|---|---|---|---|
| the soak, 64 minutes | 521b292 | 1,334 | 30,075 | 2,123 | 10.9 million | 4 forks with 404, 6 failed clusters' clocks, 12 of disk and memory |
| a soak of 28 minutes | fedb616 | 562 | 12,572 | 936 | 4.8 million | 1 answer of a deposed leader, 3 of disk (26 MiB of stray results) |
| a soak of 18 minutes, with one malloc arena | ee2aa36 | | | | | none |
| real machines, 5 minutes, before the fixes | | 12 power losses, 7 pauses, 9 partitions | 2,590 | 263 | 1.1 million | 659, all of the kinds of status above |
| real machines, 5 minutes | fedb616 | the same | 4,193 | 375 | 1.8 million | none |
| 8 minutes, with the deposed leader mended and four arenas | e7f00ac | 144 | 3,346 | | | none |

In the soaks and on real machines, every verdict equalled that of `warp = "off"`. In that hour's soak, 1,042 attempts were lost and
run again, and 16,516 episodes failed or timed out as they should. Of 12.7 million timers and 9.8 million packets, the latest in
jump mode came 12.2 ms and 14.6 ms after it was due. Processes, descriptors and mounts did not grow.

**Memory.** After each ten minutes of that soak, the idle agent that was never killed held 45, 65, 74, 79, 83 and 85 MiB, up from
3.5. The controller went from 5.5 to 80 MiB. That is past the allowance of 64 MiB. The agent's was spread evenly over some 30 of
glibc's arenas. With `MALLOC_ARENA_MAX=1` the agent settled at 11 MiB and the controller moved between 12 and 22 MiB, so it is
freed memory that the allocator keeps. A host with more cores has more arenas.

## The runs with stricter rules

These added cancelling, removal under faults, and reading every verdict's output twice. From eec3e27 they also had `collect` and
abandoned forks. One machine is 10 cores of the same VM, often shared by two runs. The real machines were eight 2-core VMs and a
6-core one for the recorder, with an MTU of 1,500. They carried both farms again, and the S3 server was paused too. The four
example episodes run only on one machine.

| run | commit | faults | verdicts | forks | warps checked | violations |
|---|---|---|---|---|---|---|
| a soak of 9 minutes | 71b3aed | 133 | 3,284 | 518 | 1.4 million | 596 of failed clusters' figures, 1 removed batch's output, 7 of leaks (24 folders, 2 keys) |
| real machines, 5 minutes | 71b3aed | 7 power losses, 11 pauses, 10 partitions | 3,343 | | 1.8 million | 409 of failed clusters' figures, 34 removed batches' output |
| real machines, 5 minutes | ccaeac3 | 7 power losses, 7 pauses, 13 partitions | 2,686 | 581 | 1.4 million | none |
| a soak of 24 minutes | ccaeac3 | 388 | 10,118 | 1,870 | 5.0 million | none |
| a soak of 33 minutes | eec3e27 | 636 | 22,700 | 1,859 | 6.6 million | none |
| 17 minutes, three controllers, longer faults | eec3e27 | 306 | 10,067 | 551 | 2.8 million | none |
| real machines, 9 minutes | e42ae69 | 17 power losses, 15 pauses, 14 partitions | 6,590 | 943 | 2.3 million | 1 removed batch's output, after a power loss |
| **the soak, 68 minutes** | e42ae69 | 1,350 | 54,318 | 4,235 | 16.3 million | none |
| 55 minutes on the embedded store, on 7 cores | e42ae69 | 1,053 | 30,234 | 2,645 | 8.7 million | none |
| real machines, 9 minutes | b53b839 | the same as on e42ae69 | 4,902 | 883 | 1.8 million | none |
| a soak of 28 minutes, on 7 cores | b53b839 | 557 | 17,461 | 1,389 | 5.1 million | none |

The hour's soak was not repeated on b53b839, which differs from e42ae69 in flushing deletions. In that hour, 1,167 attempts were
lost and run again, 23,843 episodes failed or timed out as they should, and every verdict equalled that of `warp = "off"`. Of 20.4
million timers and 15.6 million packets, the latest in jump mode came 9.6 ms and 12.6 ms after it was due. The idle farm held:

| after round | 0 | 1 | 3 | 6 | 9 | 12 |
|---|---|---|---|---|---|---|
| descriptors, all nodes | 146 | 117 | 118 | 115 | 117 | 117 |
| threads, all nodes | 49 | 72 | 72 | 80 | 62 | 65 |
| memory of the agent that was never killed, MiB | 3.4 | 11.1 | 19.2 | 21.4 | 21.4 | 20.1 |
| memory of the controller that was never killed, MiB | 4.7 | 22.5 | 23.2 | 26.2 | 25.5 | 25.8 |
| disk, all nodes and the object store, KiB | 380 | 552 | 692 | 788 | 1,128 | 1,244 |

No round left a process, a mount, a key or a result. The disk's growth is the size of the object store's two directories themselves.
It leaves out 81 MiB of uploads and submitted episodes, which stay for at least a day.

## Checking verdicts, replays and searches

Two promises came later: that a verdict is one that separate machines could give, and that a run replays exactly.

**Free computing is the sharpest witness.** A charged run is a new sample each time, so only its verdict can be compared. A free one
must give the same lines at the same nanoseconds whatever the farm went through. That one comparison covers retries, spreads, forks and
trunks that another host replayed. The recorder hashes the lines itself, so that a digest which left something out would not hide it.
It also let the allowance for lateness fall from 100 ms to 100 µs. The latest free timer came 50,160 ns after it was due in every
long run, which is Linux's timer slack and a few calls.

**A report is not its own witness.** Its faults are compared with the plan that `lockstep check` prints, and its restarts with the
boots that guests announce.

**One rule had to go.** Time that was not skipped used to run no faster than real time, and a transit now takes none. Three rules
stand in its place: a held cluster follows real time, the four kinds of time add up to the clock, and transit is at most a base
latency for each line printed.

The real machines were fifteen AMD EPYC VMs: six hosts of 4 cores, three etcd members, three controllers, SeaweedFS, a controller on
the embedded store, and the recorder. They carried both farms at once. All hosts, all controllers and all of etcd each lost power
together once. SeaweedFS does not flush, so it was killed with its page cache kept. An etcd member came back empty, and none on an old disk.

| run | commit | faults | verdicts | replays | searches | free runs compared | violations |
|---|---|---|---|---|---|---|---|
| 1 minute | 75a17d5 | 23 | 3,241 | 35 | 12 | 349 | 1 leaked snapshot |
| real machines, 6 minutes | 64f77c8 | 18 power losses, 6 pauses, 6 partitions | 19,540 | 420 | 123 | 4,256 | 4 logs in another order |
| real machines, 4 minutes, with etcd's and the leases' examples | 64f77c8 | 17 power losses, 3 pauses, 5 partitions, 4 lossy links | 13,641 | 271 | 88 | 2,201 | 2 logs in another order |
| 5 minutes on the embedded store, with NATS and Redis | 8f59e07 | 90 | 5,557 | 108 | 39 | 1,182 | 1 search that gave up, 1 folder of results left |
| 5 minutes on etcd | 7bff8f0 | 107 | 6,550 | 141 | 48 | 1,222 | none |
| 90 seconds on the embedded store | 2e8f820 | 41 | 3,415 | 33 | 14 | 328 | none |

No verdict was wrong, no planned fault was missing, and no digest differed. Kubernetes with real nodes passed both branches and one
replay on 675ff7c under 18 faults, none of which cost it an attempt.

| fault | how often | now |
|---|---|---|
| A search deleted a recording that its jobs still followed. Retries hid it, and only the controller's log showed it. | 2 in 223 searches | 675ff7c; the logs are now read for it |
| A search's first snapshot stayed for ever if the leader died just after it was submitted. | once | 675ff7c |
| A live cluster's merged log ordered the lines of one nanosecond by host. Only slack wakes members together often enough. | 6 in 161 live replays | fixed in dfaea24 |
| A search gave up with "no cluster has the id" after two hosts were lost. It had kept a run whose results were gone. | 1 in 39 searches | ed395b8 starts such jobs afresh. It has not come back, in too few searches to show much |
| A 3 s search that ran while etcd had no quorum reported 103 branches and no failure. Passes are heard at once and failures once stored, and its time ran out in between. | 1 in 55 searches | Since 1180b32 a search waits for the runs that are handing in their output. With etcd stopped for a search's whole time, 3 of 3 found nothing before, and 3 of 3 find the bug now |
| Results that were stored in the instant that the controller was killed stayed behind. | once in 10 kills | A new leader kept a search's ended run, in case a later copy of the store had it as a finding, and no key named it. It now goes with its batch |

**"The same programs" means more than programs.** Eight results of examples were taken to another machine. They were refused by name
until their files had been copied there, and then they differed: the loader reads `ld.so.cache`, and Python lists its folders. With those
and `/etc/passwd` copied too, all replayed exactly, on one host and on three. Hosts that are not installed alike need an image.

## Checking kept trunks and clean searches

Two more promises came then: that a kept trunk never gives a stale answer, and that a clean search has checked every branch.

**A trunk is known by what its guest drew.** No report says which boot a branch grew from. So the scenario's server draws random bytes
as it boots, and the driver prints them with every input that the server took in. That gives the count of branches for each boot, and a
stale input by name. Edits keep a file's inode, size and date, since an edit that moves those is the easy case.

**Hosts' files change in a mount namespace.** The recorder covers `/usr/src` with a folder of its own, which all agents then see.

**An acknowledgement is timed by forcing it.** A probe sets `TCP_QUICKACK` before it reads its clock. The acknowledgement is then surely
in flight from that reading until two latencies after the send began, and no warp may fall there.

All runs were on one 32-vCPU machine, at a load of 40 to 280. No real machines could be had, so **no node or object store lost power**.

| run | commit | faults | verdicts | branches of an earlier batch's trunk | replays | searches | violations |
|---|---|---|---|---|---|---|---|
| the short form, twice | 83ebd17 | | | | | | 1 stale trunk, whose result did not replay |
| 90 seconds on etcd | 83ebd17 | 34 | 1,669 | 104 | | 7 | none |
| 5 minutes, with etcd's members on old and empty disks | c0a9ea7 | 84 | 10,145 | 368 | 177 | 36 | 3 stale trunks |
| 2 minutes on the embedded store, with 2 cores an agent | df614ee | 58 | 4,715 | 240 | 140 | 17 | none |
| with etcd's members on old and empty disks, until etcd broke | c6c2267 | 40 | | | | | 2 accepted batches were lost, and a cluster's output |
| 4 minutes on etcd, with 2 cores an agent, and the leases' and NATS' examples | 468d8c5 | 98 | 6,675 | 224 | 170 | 28 | none |
| 3 minutes on the embedded store | 468d8c5 | 79 | 3,879 | 331 | 117 | 21 | none |

**The stale trunk.** A file of the host was added and removed, or removed and put back. The agent compared the folder with the last digest
that it had of it, which was not what the trunk had seen, so going from A to B and back looked like no change. Guests then saw a
file that was gone, or missed one that was there. Since 90498f2, any change of a seen path's inode drops the trunk.

**etcd forgot confirmed writes**, once in 18 restarts of a member on an old or empty disk. Such a member mostly panics when the leader
speaks to it. But this one had been the leader, and a peer that had just been cut off asked for its vote first. With an empty log it gave
that, so the peer won at index 15,193 over one at 15,456. The controller saw that a later copy of its store had used the object store, and went on
as after a restored backup: two accepted batches gave 404. etcd then lost its quorum for good. [A log in the object store](forgetful-etcd.md) has since mended this.
The last two runs left etcd's disks alone.

By hand, on c0a9ea7:

- **Kubernetes.** `helm.toml` passed from boot, and from its kept trunk with the agent paused for 4 s. An edited driver failed from that trunk, as it
  should. With the trunk's agent killed, it booted again and passed. Two of the kept trunk's results replayed from boot with their digests, one on two hosts.
- **A shortage.** Sixteen episodes that print 40 MB each shared an agent with 100 MB of disk. All passed, after up to 6 attempts, and none was flaky.

## Power losses on real machines

Eleven VMs on Linux 7.3 ran two controllers, three etcd members, SeaweedFS 4.18, four agents of 4 cores and the recorder. A power loss dropped all that a node had not
flushed. Nodes also paused, were cut off one way or both, lost and reordered packets, had slow disks, and came back on old or empty ones.

**SeaweedFS shows no switch that flushes all that it confirms.** Its folder got `chattr +S`, so ext4 made each write synchronous. 150 objects that were
put just before a power loss all read back.

| run | commit | faults | verdicts | replays, and those on other hosts | searches | violations |
|---|---|---|---|---|---|---|
| each role loses power as a whole; etcd on old disks, and empty along with both controllers | a build of about db9f60d | 16 | 3,921 | 74, 71 | 25 | none |
| random faults, on hosts that each had another account, library and Python module | db9f60d | 32 | 4,634 | 91, 51 | 25 | 29 refused replays; and, seen in the logs, all hosts fenced |
| an etcd member votes on an empty disk; slow disks; the whole farm loses power at once | db9f60d | 17 | 3,877 | 75, 40 | 14 | 22 refused replays; 1 that was the rule's |
| short stalls, cuts and loss between agents | 27700fe | 29 | 4,542 | 90, 76 | 30 | 1 deleted upload |
| after the fixes: most of the above, with three power losses of S3, on hosts that all differed | f983824 | 23 | 4,484 | 87, 73 | 35 | none, and only hosts that had a fault were lost |
| etcd emptied eight times among changes of leader | f983824 | 26 | 3,643 | 59, 48 | 11 | none |
| one machine: seven rounds on etcd | f983824 | 134 | 21,767 | 240, 204 | 46 | none |
| one machine: etcd | 0c6420c | 41 | 5,251 | 118, 99 | 17 | none |
| one machine: the embedded store | 0c6420c | 62 | 5,288 | 128, 105 | 15 | none |
| one machine: etcd | e2a3261 | 22 | 3,542 | 39, 33 | 5 | none |
| one machine: the embedded store | e2a3261 | 18 | 3,865 | 49, 42 | 6 | none |

No verdict was wrong or lost, and no clock was wrong. Beside that load, a kubeadm cluster of three control planes passed 4 times of 4, once on its fifth attempt. Of
three replays two were exact, and one was refused like the others. At f983824 it passed twice more, and both replayed exactly. Forty episodes that each grow to 5 GiB all passed on hosts of 16 GiB: 8 were shed once, and none was flaky.

| what was found | how | then |
|---|---|---|
| On a host with one more system account, every run that had not itself read `/etc/passwd` was refused its replay. The product's test had read it. | hosts that differ, which the local farm now has too | mended in 0907a6e |
| A restart of S3 fenced all four healthy hosts, twice. SeaweedFS took the empty claim at once, and other writes after 20 s. The new leader answered no agent meanwhile, and counted that as their silence. | asking why a kubeadm run took five attempts. No rule sees it, since it costs only time | mended in 99bdc28 |
| A search deleted its recordings by digest, just as a replay of its finding had uploaded the same one. | a round with no faults, on S3, where a deletion is slow | mended in 1831d10 |
| An etcd that was behind lost batches in silence, if the log's snapshot was gone, an entry was cut to nothing, or a newer stray object lay beside the log. | 54 cases of damage to the log, by hand | mended in cd04f58 and 99bdc28. If the newest entries are gone too, nothing can tell |

## Old builds, bad input and upgrades

**The check fails on the build before.** At 82a61bc the short form reports lost batches and verdicts within seconds of etcd's first rollback, and replays that differ by
their hosts' files. One member on an empty disk had lost data once in 18 tries. So the check now empties or restores all of etcd, which always does.

**Bad input,** on db9f60d:

- 1,200 recordings with damaged host files under a true checksum: each replayed, was refused with a reason or was said to differ, in under 10 s. No node was harmed.
- 1,500 programs with damaged section headers, symbols and unwinding tables: no crash or hang. But 55 printed a wrong sum of a table in their code, which was made to read as
  `fnstenv` and a return. In those that were looked at, damaged symbols seem to have made it part of a function. So the search for telltales trusts a file's symbols.

**From 596ea74,** on db9f60d: an etcd farm and an embedded one were killed with 1,200 verdicts, a finding, a running search, a half-run batch and a queue. All was collected or went on, and again after
etcd was emptied. Only the two fields that the changelog names had gone from the results. Its 18 examples outside `hunts` gave their verdicts, and its 36 Python tests and 3 of Kubernetes
passed. One more, of links between pages, was not given the pages.

**From 82a61bc,** on 5742118, with its own client, tests and examples unchanged, so with no upgrade step. Its 40 Python tests passed. Its 15 examples outside `hunts` and `kubernetes` gave
their verdicts, seven of them on four hosts too, and four results replayed. The four hunts that need no Kubernetes each found a failure, whose replay failed too. Only exit codes were compared.

**An idle controller's memory** crept from 35 to 48 MiB over seven local rounds, and from 41 to 54 over three longer ones. Neither run shows that it stops. On S3, one that had carried kubeadm's programs held 152 MiB, and kept that after it was deposed. Five uploads of 200 MB took another from
27 MiB to between 35 and 76, with no trend. That fits memory that the allocator keeps, but a slow leak is not ruled out. The [108 MiB](forgetful-etcd.md#the-price) did not come again.

## Where the check itself was wrong

- **The reply to a cancellation does not wait for a slow host.** Two stopped episodes got their `incomplete` after it, as the manual allows. The rule now allows as many
  verdicts as the reply says are running.
- **It missed a replay that differed** when a link lost packets, was mended and lost them again. The replay benchmark found that in a real system.
- **Its first scenario never met a kept trunk**, since the recorder gave every batch `--repeat 1`, and any `--repeat` boots. Later it touched
  the host's folder at each step, which drops trunks too. A record without a kept trunk now fails.
- **Sibling branches report one seed**, their episode's, from which each derives its own by its name. The rule now asks that no seed and name come
  twice, and that no two branches draw the same bytes.
- **A planted warp could miss its transit**, if the send took longer than the latency. It now goes into the quickest send's.
- **A shrunk failure need not have one fault.** A restart moved a keeper's next save to where a second restart hit it, so neither
  could go alone. The rule now asks for just that. Following the second fault's cue should have done better. A try that the farm lost counted as one that had not failed, which may be why; it is now made again.
- **Python rounds `epoll`'s timeout up**, a float's error too. That showed as a timer 1 ms late once the allowance was 100 µs.
- **A pool is not a leak.** An idle leader kept 22 threads for good, and a busy one about 100 for some seconds. A leak is now what
  stays, and the allowance is 64.
- **An agent "crashed" with SIGHUP.** It was paused when the shell that had started the recorder ended. A paused `sleep` died the
  same way. Nodes now get sessions of their own.
- **One caller for each cluster was too polite.** A hang after overlapping forks was found by hand, and not here. Forks and
  statuses now overlap, though a short run on the faulty build still did not hit it.
- **Retrying hid answers.** Reads of a batch were tried again after any error, so a passing 404 went unseen. And batches were
  removed only once the faults had stopped, and never asked for again.
- **Random faults seldom hit a window of milliseconds.** The deposed leader showed once in over two hours of faults. It now has a
  step of its own.

## The whole soak on 8d9fc9c

Twelve rounds of 300 s, with etcd's members on old and empty disks for 5 s each, ran beside other work at a load of 50 to 100. They had 1,024 faults and 62,340 verdicts, and lost nothing.
One rule was broken once: [a cancelled trunk was not counted as running](bugs/cancelled-trunk-is-not-counted-as-running.md).

## Nine rounds of the soak on 25de836f

They ran beside other work at a load of 50 to 100, and were then stopped to free the machine. Only `no_leak` broke, in each round, on the keys of [stored tries](bugs/late-try-outlasts-a-change-of-leader.md), which are gone since.
A tester's own load, with faults of S3 too, ran for 200 s on each store at 8a62553f. It broke no rule on etcd, and [one](bugs/late-write-outlives-its-deleted-batch.md) on the embedded store.
Its checker had to be taught that an object may lie outside any folder, as [`last-mark` then did](bugs/last-mark-lies-outside-every-folder.md).

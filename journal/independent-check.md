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
| Results that a leader stored just before it lost its store were never deleted. | 47 folders in 20 minutes | since 2a9cf31 they go after `--retention` |
| A failed cluster's clock reads lower than before, or 0. | after most changes of leader | documented as a lower bound |
| Submitted episodes outlive their batch. | 0.6 MB a minute | documented: they go after `--retention`, and at least a day |
| Keys stay in etcd after all work is removed. | 1 to 3 in a run | open |
| An idle node's memory does not come back. | see below | nodes now use at most four arenas; not soaked for an hour since |

For the two that are now documented, the rules were changed to follow the manual.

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

In the soaks and on real machines, every verdict equalled that of `warp = "off"`. In the hour's soak, 1,042 attempts were lost and
run again, and 16,516 episodes failed or timed out as they should. Of 12.7 million timers and 9.8 million packets, the latest in
jump mode came 12.2 ms and 14.6 ms after it was due. Processes, descriptors and mounts did not grow.

**Memory.** After each ten minutes of that soak, the idle agent that was never killed held 45, 65, 74, 79, 83 and 85 MiB, up from
3.5. The controller went from 5.5 to 80 MiB. That is past the allowance of 64 MiB. The agent's was spread evenly over some 30 of
glibc's arenas. With `MALLOC_ARENA_MAX=1` the agent settled at 11 MiB and the controller moved between 12 and 22 MiB, so it is
freed memory that the allocator keeps. A host with more cores has more arenas.

## Where the check itself was wrong

- **A pool is not a leak.** An idle leader kept 22 threads for good, and a busy one about 100 for some seconds. A leak is now what
  stays, and the allowance is 64.
- **An agent "crashed" with SIGHUP.** It was paused when the shell that had started the recorder ended. A paused `sleep` died the
  same way. Nodes now get sessions of their own.
- **One caller for each cluster was too polite.** A hang after overlapping forks was found by hand, and not here. Forks and
  statuses now overlap, though a short run on the faulty build still did not hit it.
- **Random faults seldom hit a window of milliseconds.** The deposed leader showed once in over two hours of faults. It now has a
  step of its own.

# Whose fault a full disk is

## The problem

Two promises pull apart. A disk that another program fills for a while must cost no episode, and what can never fit must fail in seconds. 4f9a60a0 kept only the first.
It looked at the disk after a failure, and a full one excused the episode. But the episode's own output was still on it.

## The rule

**On a host.** The agent remembers the most room that it has seen. When a write finds the disk full, it adds what is free to what the batches' clusters and its cache hold.
That sum does not change as the failed work is cleaned up, so it does not matter when it is taken. If it is nine tenths of the most, nobody else is to blame, and the cause is `disk-full`.
Otherwise it is the host's fault, as before. The controller still halves the host's work until a cluster fails alone. Such a cluster is given up once it has been too large for every host, and at least twice.
Its files go before its end is reported, and its host does not rest, so the next attempt starts at once.

**On the objects' disk.** An object is refused for good if it is larger than the disk. Where agents share that disk it needs twice its size, and several that wait can block each other, so after 5 s a batch's cluster is run again.
A caller's cluster cannot be, and goes on waiting unless the farm is temporary. A temporary farm's agent forgot its most room after 10 s, since its caller's files take room there for good. [It now counts those](bugs/temporary-farm-gives-up-in-a-long-shortage.md).

| on a disk of 100 MiB, with a debug build on busy cores | 4f9a60a0, as reported | now, on a farm | now, temporary |
|---|---|---|---|
| an upload of 150 MiB | 243 s | 1.9 s | 0.4 s |
| output of 150 MiB | 249 s | 2.1 s | 1.5 s |
| 20 branches that each print that | a sweep took over 480 s | 33 s | 32 s |
| output of 60 MiB | not measured | fits | 0.9 s |

Each is one run. A branch still has to fill the disk twice and hand that in, since its siblings' failure does not prove its own.

## What was only argued

| option | why not |
|---|---|
| Compare with the disk's size. | Most disks hold other things for good, so nothing would ever count as too large. |
| Compare the room before an attempt with the room after its removal. | Two downloads that fill a disk together would each find it empty before and after. |
| Count it as one of the episode's four own failures. | Five small hosts could use those up before the one large host was tried. |
| Have the host refuse the episode, as for a missing program. | One wrong judgement would then be final, and output is known to be too large only after the start. |

## What we got wrong

Two agents of a temporary farm share a disk, and each took the other's output for another program's. Each had one cluster, so halving changed nothing, and the batch's wait restarted both together: two episodes had not ended after 60 s.
Now the first such host to fail starts nothing for 10 s, and the same two end in 23 s.

## The cost

- An agent that first starts during a shortage takes that room for all there is, [after ten minutes](bugs/agent-that-starts-in-a-shortage-of-disk-gives-up.md). So did [a temporary farm's](bugs/temporary-farm-gives-up-in-a-long-shortage.md) whose shortage lasted over 10 s, and [at first others did](bugs/long-shortage-of-disk-costs-episodes.md). Both need 32 MiB to be left, or the host just waits.
- A disk that others have slowly filled for good still takes up to 30 attempts.
- On a farm of many equal hosts, each such episode tries up to 30 of them, though without waiting.

## Reserves of a controller

A reply of over 256 KiB waits in the controller's `TMPDIR`. While that is full or gone, one of up to 256 MiB waits in memory. An ended cluster's logs, and any recording, are unpacked there and fail without it.

When the objects' disk is full, finished clusters wait on their hosts until retention or `cancel --delete` makes room, and their batch says so. Output or an upload that is larger than that disk fails at once.
Under `lockstep up` the agents share the disk, so the bound is half of it, and a batch's cluster that has waited 5 s runs again. In a folder the log keeps 1 MiB,
four times the state's size and up to 256 more inodes in reserve for that.

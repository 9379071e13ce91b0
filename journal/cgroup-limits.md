# Making a control group's limits act

**Partly replaced:** most looks now take [a bound from the count of faults](large-programs.md), and list no pages. Who is killed or delayed follows [a later rule](charging-memory.md).

## The problem

A pod over its memory limit must be `OOMKilled`, at the same place in a replay. But programs take pages from the host with no word to the guest's
kernel. All that the kernel can do is ask with `mincore`, which takes about 60 µs for a process that holds 100 MiB.

## When to look

| option | cost of a call, with 100 MiB held | verdict |
|---|---|---|
| no limit | 52 ns | |
| Count what is mapped | not built | Go and thread stacks map far more than they touch, so healthy pods would die. |
| Sample on a timer | not built | Each sample is a warp for an idle pod. And a program that fills a buffer and frees it between two samples lives, where Linux kills it. |
| Measure at every call (2d26120) | 64,108 ns | Right, and too slow. |
| Judge at every call, and skip the measuring while the limit is out of reach (50582b7) | 437 ns with 156 MiB to spare, 641 ns with 2 MiB | Chosen. |

Out of reach means that too little real time has passed since the last look to fill the room at 16 bytes a nanosecond. The host's speed then
decides how often the kernel looks, but not what it finds. The figures are from `benches/containers.py` on a machine with more work than cores.

The guess was that the measuring would be the remaining cost. It is the reading of the host's clock, which is a host call, because `rdtsc` traps.
The scheduler's own samples of CPU time are free, but may be a host tick old in each process, which at that rate is more than most limits.

The first version took residency to be a function of the program, and logged nothing. Two things broke that. A replay pays for a long burst
before it runs it, so there is nothing to measure at the moment of the kill. And a host with transparent huge pages turns one touched page into
2 MiB. Now only kills and delays are logged (0d3b4f1), and guests have no huge pages.

## What to count

`mincore` cannot tell a page that a fork shares from one that it has copied, and `/proc/self/pagemap` would widen the sandbox. Counting both
kills a Redis that saves in the background at half its limit, which Linux would not do. So what a child had at birth counts once. That misses
the copies, and errs toward letting a program live. Shared anonymous memory is counted once by its object, for the same reason with PostgreSQL.
Those misses were false passes, so the kernel now [does read its page map](bugs/branches-escape-memory-cap.md).

## CPU time

The first version charged a group when its thread entered the kernel, to stay out of the scheduler. That cannot give weights, and throttles a
long burst only after it is over. Groups are now charged as each slice ends. A throttled group has one timer and an idle one has none, so a
limit costs no warps while it does not bind.

Weights are virtual times, level by level, that only advance while another thread waits. Threads that a timer or a packet woke still go first, and pay for
it afterwards. A member with no groups skips all of it.

## What real managers needed

Nomad enables `io` along with the other controllers and gives up on all if one is missing, so there is an `io` with no devices. Slurm 22.05 did not
see `memory` while it was the last word of `cgroup.controllers`, so its example delegates `pids` too.

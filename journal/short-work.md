# Short work takes time, and seeds vary the order

This replaces the 2 ms threshold and the fixed order of [the time model](time-model.md). [The manual](../docs/internals/time.md) has the rules.

[A later entry](splits-and-spins.md) finds why lone jobs read short, and makes the test of timers strict again.

## The problem

At 596ea74 work under 2 ms took no time, and every seed ordered threads and packets alike. A comparison with plain Linux showed what that hid.

| | Linux | 596ea74 | now |
|---|---|---|---|
| crashes between two writes 0.7 ms apart | 19 of 146 | 0 of 300 | 32 of 300 |
| the second of two like replicas answers first | 22% | never | 49% |
| a woken thread handles a message before its sender has recorded it | 79% | 2 in 100,000 | 39% over 30 boots |
| starting and ending 16,000 threads | 1.5 s | quadratic | 1.2 s |

All times here are from a 32-vCPU EPYC VM with a load of 40 to 120. Separate runs on it differ by a factor of two, so builds were compared on one core at once.

## Whose debt

A trial before b5cb7ce compared these, as CPU time against 596ea74. It was not committed.

| model | etcd | Sentinel | eviction | |
|---|---|---|---|---|
| each thread's, every call sampled | 1.28 | 1.11 | 1.10 | |
| the same, and every reading | 1.55 | 1.49 | 1.19 | |
| each thread's, sampled only at outside effects | | | | 120 of 200 slow requests met their deadline, since another thread sent the reply |
| **the process's, sampled at effects and after long bursts** | 1.14 | 1.10 | 1.06 | |

With debt on the process, passing the CPU among its threads needs no reading of the host's clock. But as first built (b5cb7ce), a sleeper then paid for its computing
sibling, or for a `fork` that it had made before its sleep. Timers read 127 to 320 µs late in 5 of 60 runs of `charges.c`. So a thread that a timer or a packet wakes now
leaves the debt with the sibling that it interrupts, a sleep pays for what came before it, and the first reading is spared 100 µs. After that 180 of 180 runs passed, with one
late reading allowed in each. Of 16,000 timers in `turns.py`, the latest was 52 µs late, and the p99 0.1 µs.

Writing off the sibling's debt would have been simpler. It was dropped on paper: Go's monitor wakes every 70 µs, so all of Go's short work would have vanished.

## Which steps to sample

**Replaced:** [every step is now checked](every-step-is-timed.md).

The trial's rule was that a lap of 80 µs more than its steps explain earns a sample for each 4 µs. It read every job of `jobs.py` well, and **we wrongly took that
for enough.** A job inside a real server sits among a hundred other steps, so it never stands out, and the server's idle ticks spend what it earns.
These are the shares of 200 requests whose job read as nothing, and the earned samples of the peer etcd episode, which has about 10 million steps.

| rule | Go `net/http`, 100 µs | asyncio, about 150 µs | etcd's earned samples |
|---|---|---|---|
| the trial's | 92 to 97% | 90% | 226,000 |
| trials of 192 steps, 192 more for each burst that they find, and timers apart from packets | 0 | 0 at 100 and 300 µs | 2,720,000 |
| **the same, but twice the steps seen between bursts** (bdf08c8) | 0 | 0 at 100 and 300 µs | 902,000 |

The second was too dear since a busy host makes false bursts, and each began a chain. It differed by a few constants, and was not committed. Telling sites apart by their
address was dropped on paper: all of a Go or Python program's readings come from one or two.

## Accuracy

`benches/jobs.py` gives a guest's reading over Linux's, as medians of five pairs.

| | C | Go | Java | Python |
|---|---|---|---|---|
| recurring, 100 µs to 3 ms | 1.00 to 1.02 | 0.97 to 1.00 | 0.98 to 1.02 | 0.95 to 1.00 |
| 10 ms to 1 s | 1.00 to 1.01 | 0.99 to 1.00 | 0.99 to 1.01 | 0.81 to 0.97 |
| 10 s, one pair | 1.07 | 1.01 | 0.98 | 0.66; 1.03 and 1.06 when run side by side |
| lone and ending in a write: 100 µs; 1 ms | 0.89; 1.00 | 0.83; 0.99 | **0.61**; 0.99 | **0.68**; 1.00 |
| beside a hog, 1 to 100 ms | 0.99 to 1.13 | 0.97 to 1.10 | 0.75 to 1.12 | 0.93 to 1.11 |

In the two misses the job itself is charged, but the write after it adds 80 to 120 µs on Linux and little here. We think that a core which has really slept is the colder one,
but did not measure that. Single pairs beside the hog reached 1.39.

**At f5121df, on a quiet machine.** `jobs.py` ran whole three times on a 32-vCPU EPYC VM that ran nothing else, and so did `jobs.py --hog --longest 0.1`. These are the ranges of the runs' medians.

| job | C | Go | Java | Python |
|---|---|---|---|---|
| recurring, 100 and 300 µs | 1.00 to 1.01 | 1.00 to 1.01 | 1.00 | **0.55 to 0.79** |
| recurring, 1 and 3 ms | 1.00 | 1.01 to 1.02 | 0.99 to 1.01 | 0.84 to 1.03 |
| 10 ms to 1 s | 1.00 to 1.01 | 0.99 to 1.01 | 1.00 to 1.01 | 0.94 to 1.04 |
| 10 s, one pair a run | 1.01 | 0.99 | 1.00 to 1.01 | 0.97 to 1.03 |
| lone and ending in a write, 100 µs | 0.87 to 0.88 | 0.80 to 0.82 | **0.57 to 0.62** | **0.50 to 0.53** |
| the same, 1 ms | 0.97 to 0.99 | 0.95 to 0.97 | 0.91 to 0.94 | **0.63 to 0.78** |
| with `--hog`, recurring, 1 to 100 ms | 1.11 to 1.16 | 0.99 to 1.14 | 1.10 to 1.18 | 0.99 to 1.16 |
| with `--hog`, recurring, 100 and 300 µs | 1.00 to 1.08 | 1.00 to 1.11 | 0.99 to 1.17 | **0.59 to 0.90** |
| with `--hog`, lone, 100 µs | 0.86 to 0.89 | 0.81 to 0.83 | **0.59 to 0.68** | **0.60 to 0.73** |
| the same, 1 ms | 0.96 to 0.97 | 0.95 to 0.98 | 1.02 to 1.10 | **0.59 to 0.84** |

Nothing read over a quarter long. The bold ones read over a quarter short in some runs or all, which is [an open bug](bugs/short-job-after-a-sleep-reads-short.md). Python's recurring jobs had not shown it under load,
but 82a61bc has it too on a quiet machine. Python's lengths are rough: the job of 10 s took from 5.7 to 11.3 s on Linux.

## Cost

With TCP's segments and exact preemption, and before any speed work, the CPU time against 596ea74 was 1.12 for etcd, 1.09 to 1.13 for Sentinel and 0.98 to 1.10 for eviction.
At 2da5d16, which has the wider sampling but also direct packets and a profile-guided kernel, the gains in `interleave.py` were 1.12, 1.17 and 0.98, and 0.99 for a program that only computes.

About 6% of Sentinel's first figure was our own mistake: resident sizes expired after 1 s, and each answer copied the process's regions. Redis asks ten times a second.

An idle kubeadm cluster has no bottleneck in the scheduler. Programs take 51%, the host's kernel 27% and the guest's 19%, whose largest function has 1%. In a whole run, the
guests read the host's clock 18 million times: 10 million earned samples, 3 million at hand-offs, and up to 3 million to see whether a memory limit could have been reached.
The last are now skipped while the limit is more than a few ticks away. That gain was too small to measure here.

## The order

**Jitter is in the receiving guest.** In the switch it would put a packet's arrival more than a base latency away, so the agent would have to hold each packet under a timer, or
the barrier would have to learn of it. In the guest, the member is simply due within 50 µs, and no warp can happen. Only the second was built.

**Boot skew is busy time.** As a sleep it made a warp, and four tests that expect none from a spinner failed. They were right: a machine that boots is not idle.
It cannot be bounded by `fork_at`, since a branch that is replayed alone no longer knows that key. So a fork ends it instead.

**Niceness weighs a thread's place in the queue, not its slice.** A slice of 30 µs for nice 19 would cost a pass through the scheduler that often, even with no rival. This was argued only.

## Several CPUs

One thread's code runs at a time, and the threads that hold the other CPUs pay meanwhile. The hard part was that a turn's end must not show. A fixed cost that crosses it goes
through the scheduler, which must not pick another thread there. So the runner is kept until a time that was fixed when it was picked, and CPUs change hands only while there is none.
With free computing and `cpus = 3`, the peer etcd and Sentinel episodes each gave one digest on one host and on three. With `cpus = 4`, the etcd, ZooKeeper and RabbitMQ examples passed and replayed.

`cpuid` does not tell a thread which CPU it is on, unless it is bound to one. It is served in the middle of a burst, which a replay runs at another moment.

## Plain bugs

- A nested handler erased the rest of a charge. That now waits in unused words of the signal frame, so it follows nesting and is abandoned by `siglongjmp`.
- `SIGCHLD` went to the oldest thread. Linux offers it to the child's maker, which is why a thread in `waitpid` gets there first.
- **We guessed that the quadratic cost of threads was in `exit` and the futex table.** Those scans were real, but 75% was the search for a gap among the threads' stacks.
- Most "transit" had no packet in it: of the etcd example's 77 s, 12.5 are flights, and the rest short gaps.

## Races in the tests

One example had a race of its own. The driver of `control-planes.toml` called a Service 0.1 s after `helm install --wait`, which does not wait for kube-proxy. It failed in 7 of 8 runs on one
machine and in none of 8 on another, and now waits 5 s. In `charges.c`, each reading after a timer had to be within 125 µs, which a charged wake-up on a busy host can miss. Now one reading in a run
may be up to 4 ms late, as on Linux, and none may be early.

## Who runs next

None of these depends on placement. At one instant, faults come first, then packets, and then timers. A thread that a timer or a packet wakes
has a CPU within 50 µs, unless it or its control group is ahead of a rival by over 6 ms of the heavier one's CPU time. For a group, that is 6 ms for each CPU that it can use at once.
Where there are control groups, one that has waited over 1 ms behind other woken threads is judged again.

Otherwise, in each control group, the thread or child group that has had least for its weight goes next. Each step of niceness is worth a factor of 1.25, and niceness 0 weighs as much
as a `cpu.weight` of 100. A group whose runnable threads have different affinities divides its weight among those by the weights inside it, as Linux does among CPUs.
A new thread or process starts with what its maker has had. Once the member is idle, nobody is owed anything.

An event wakes one of the threads that wait in `accept`, for a datagram or on a pipe: the oldest. In `epoll_wait` it is the newest. Each wakes the next as it leaves. A close, a shutdown or an error wakes all.

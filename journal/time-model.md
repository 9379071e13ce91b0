# Cluster time that owes nothing to the host

The 2 ms threshold and the fixed order are replaced by [short work and seeded orders](short-work.md).

**Partly replaced:** counters in loops, and finishing a burst before anything sees it, gave way to [places](places.md).

## The problem

At 3e5d2b2 a busy member's clock was the host's plus an offset. Five reproducers showed what that did to verdicts: eight members that each
computed for 1.1 s read 8.4 s, a 0.7 s system call read under 1 ms, and an echo across two hosts missed a 3 ms deadline in 19 runs of 30.
Lag, grace, creep and patience had each patched one symptom. No run could be repeated either.

911f6f1 replaced all of that with [readings, lookahead and charges](../docs/internals/time.md). The five reproducers passed on its first release build.

Times below are from shared EPYC VMs, where single runs vary by 10% and more. Counts of turns are steadier.

## Free or charged computing

Both are built, as `computing`. Free computing names a run by its seed, but passes 2 s of work under `timeout 1`, so it cannot be the default.
It is hardly faster: the etcd episode took 12.4, 19.1 and 13.3 s free, and 13.5, 21.4 and 13.9 s charged, run side by side. The kernel measures
in both modes, since the agent needs the figure for its memory checks.

**The fixed costs are far below the trial's.** It had 1 µs a call. But debt can only add time, so a program that makes ten million 100 ns calls
would have read 10 s where Linux takes 1. At 100 ns a call and 20 ns a reading, measured time makes up the rest. With free computing nothing
makes it up, so there the costs grow for a thread that never waits.

**How to measure.** The kernel cannot use `rdtsc`, and here the wall clock costs 193 ns a call and the thread's CPU clock 418 ns.

| option | why not |
|---|---|
| sample only at host ticks, which is free | A tick is 4 ms, a fifth of a 20 ms job. And a tick is also when the host gives the core to someone else, so no wall-clock check can tell the wait from work. |
| the CPU clock at both ends of every turn | 0.8 µs a turn, beside the two wall readings that pauses need anyway |
| **the wall clock for laps under 200 µs, the CPU clock for longer ones** | kept: a short lap cannot hide a wait that matters |

The first two were argued from those costs, and not built.

**A wrong guess:** scaling costs by the throttle's factor in floating point. The kernel leaves a program's MXCSR in the CPU, so a C test saw
a flag that it had never raised. The kernel now denies float arithmetic.

## The base latency

e7eff50 has 100 µs. Four runs of each, side by side on one VM:

| | 250 µs | 100 µs |
|---|---|---|
| etcd, turns | 353,000 to 410,000 | 390,000 to 459,000 |
| etcd, seconds | 14.5, 13.5, 21.4, 13.9 | 16.7, 15.1, 20.1, 13.0 |
| Sentinel, turns | 71,000 to 73,000 | 73,000 |

250 µs saves etcd about a tenth of its turns, and is the most that still looks like a local network. A round trip of 0.5 ms is ordinary between cloud VMs.

A flush first cost nothing. containerd sleeps for fifty times as long as its last commit took, so it woke every millisecond for ever: 102,686 warps
in 100 s, against 10,190 with a flush of 250 µs. A flush now takes 200 µs, which is inside the base latency and so needs no pacing. It costs etcd about a tenth more turns.

## Stopping a loop that makes no calls

| way | outcome |
|---|---|
| Let every burst finish, and charge it whole. | A spinner never meets its kill, and other hosts wait for its end. |
| Preempt at any tick. | Right for verdicts, and no replay can find the place. It is what generated code gets. |
| **Pay as it goes, and finish the burst when something could see it.** | Kept. The log has each payment, so a replay pays the same and runs the burst in one piece, or not at all if it was killed. |
| A breakpoint in the loop. | 12 µs a round in the trial, where Kubernetes took 35 s. Kept only for a loop that has no 5-byte instruction and whose registers never change. |
| **A counter in the loop.** | 5.2 s in the trial. Kept. A run plants it at once and goes on, so it learns all its sites before it starts again. |

The watchdog began at 100 ms, against a longest finite burst of 66 ms. On a machine at a load of 90, a finite burst of kube-apiserver passed it,
and a branch lost its replay. It is now 200 ms.

**The vDSO had to become assembly.** Whether a reading traps depends on the host's ticks. Compiled code on the program's stack left different
garbage on the two paths, and a struct's padding can carry that into a packet.

## Across hosts

The old protocol let packets go straight between hosts, and proved quiet by counting calls on every pair. With windows, a host must also know
that it has every packet up to its limit, which the counts give only after one more hop. But a host needs a grant from the holder anyway, so
packets now ride with votes and grants, and cost no extra delay. That removed the counts, the ledger and every message that is not a request or
its answer, apart from a wish. The counted design was not rebuilt for comparison. The etcd episode on four agents of one machine went from 15.2 to 10.2 s (one run each).

Busy members on different hosts would seldom share a window, since their 2 ms charges end at unrelated times. So on several hosts charges end near a common grid.

The model check was rewritten for this protocol, and found no fault in it. With one tick too much lookahead it finds a late packet.

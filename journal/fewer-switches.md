# Fewer switches in a kubeadm branch

**Branches gained 1.06 to 1.16, where the suite needed 1.35.** They make a quarter fewer switches on the host. etcd and Sentinel gained nothing that could be told from noise.

## What a branch does

The suite's cores are 94% busy, so only cheaper episodes help. A probe logged every event from 170 to 200 s of two files of `benches/suite.py --seed 7 --files 24`, once each, on an overloaded EPYC VM.

| in 30 s of cluster time | one control plane | three |
|---|---|---|
| calls | 314,000 | 637,000 |
| times that a thread goes on | 172,000 | 418,000 |
| turns | 30,100 | 54,700 |
| of those, only for packets or the kernel's timers | 400 | 2,400 |
| moves of the baton between a member's processes | 46,000 | 97,900 |
| **of those, as the turn's first act** | **9,900** | **18,700** |
| packets from other members | 230 | 11,100 |
| tries at a split, and splits | 6,000 and 121 | 10,000 and 359 |

**We had hoped for work that Linux would not do,** like [the `signalfd`'s](cost-of-a-turn.md), and found none. The turns are Go's timers, and a fifth of the calls are its monitor's naps.
The ends of two members' logs showed no retries. So what could go was Lockstep's own, of which switches were 12 to 14% of a profile.

**Waiting in line was losing.** It had been tuned on etcd, whose members are one process each and take turns in order. Here only a fifth to a quarter of members were next but one,
and a waiter can also get the core at each move of another member's baton. By the profile, yields for a turn took 2.3%, and we reckoned that they saved under 1%. The guard against rivals allowed 5%.

## The changes

| change | commit | its own gain |
|---|---|---|
| A member that is due for a timer leaves its turn to that timer's process. A process with a thread that is due within 100 µs waits in line for the baton. | 9abe70bd | With the next row, 1.19 and 1.20 million switches became 1.05 and 1.04. About 1.6% by arithmetic. |
| Ticks end no window for 14 ms, if the part has one core, no peers, no memory to measure and no caller in the last second. | ad35418a | Not measured apart. About 0.6% by the profile. |
| Each process counts what each kind of wait in line has saved it, and leaves out those that lose. | 6a24d37f | 517,000 and 507,000 yields became 264,000 and 254,000, and the switches 0.95 and 1.05 million. Futex calls rose by 22 and 38%. |
| A filter chain's outcome is kept for packets that its rules cannot tell apart. Connections are in hash tables. | 09f2bc9c | Netfilter fell from 1.37% of samples to 0.90, and taking in a segment from 0.50 to 0.36, in one run each. |
| A control group keeps what its ancestors' limits come to, and CPU time is summed when it is read. | cdf647b3 | Not measured apart. Every call and slice of a pod had walked five cold groups. |
| A thread that goes on touches fewer pages, and so do the shares. | 40a9f992, f8369ffe | Not measured apart. Those lines had about 0.6% of samples. |

Counts of switches are for a boot and its branch up to 300 s, twice each, on cores that others used too. Their times overlapped: 79 and 87 s of CPU before, and 78 and 90 after.

The first row [had been built and dropped](cost-of-a-turn.md#what-lost), since two races read 1.00. Races cannot show 1%, so this time we went by counts.
It had cost the busy database 4%, so a turn that a packet began is now left to nobody. That database was not timed again.

## Together

An otherwise idle 32-vCPU EPYC VM ran one branch on each core: eight copies of each shape, from stored trunks of seed 21, for 380 s with one control plane and 220 s with three.
The builds took turns. One was d3342942, and the other had only these changes and a new profile, whose training now includes a kubeadm cluster that has booted. **That profile's part in the gain is not known.**

| | before | after |
|---|---|---|
| mean seconds of a branch | 81.0, 62.3, 64.8 | 58.7, 58.2, 55.8 |
| millions of switches | 45.6, 44.1, 44.3 | 33.8, 33.7, 33.4 |
| cluster seconds in which a member computed | 51.2, 44.1, 45.0 | 43.3, 43.1, 42.1 |
| the median branch's pause at p99, µs | 20, 18, 18 | 18, 18, 18 |
| a branch of three etcd members, seconds | 1.56, 1.38, 1.49 | 1.36, 1.49, 1.33 |
| Sentinel's failover | 3.26, 3.00, 3.09 | 3.00, 3.02, 2.86 |

The medians give 1.11. The first run waited 53 s for the VM's host, and the other two rounds gave 1.06 and 1.16. Branches were cut off at those times, so this checked no verdicts.

**The costs.** A busy cluster's first caller after a quiet second waits up to 18 ms, and not 4. Reading `cpu.stat` walks the groups below it.
Splits have the same shares of CPU time, so a cheaper episode probably has a few percent fewer. They were not counted again.

## What is left

| | share of a branch | why it stays |
|---|---|---|
| Go's naps | a quarter of the baton's moves | They are timers, which may not be late. |
| guards and digests | 3% | About 17 names in 30 s cost 8 ms each. Not guarding might save 1%, which the budgets would spend again. |
| the shares | 1.7% | Serving a busy spell's first millisecond in order of arrival would save perhaps half, and give the rule an exception. Argued only. |
| reading the CPU clock | 1.3% | It is how a lap learns that it lost the core. |
| vain looks for spins | 1% | A smaller budget for looks at short bursts was written, and dropped untimed. It would have shared a budget between glances and other looks again, [which was a bug](bugs/timed-tests-fail-on-crowded-cores.md). |
| the timers of vain tries | 0.4% | Two thirds of tries follow another in the same process, so a timer could stay set. That saves a quarter of a percent. |
| moves to a process only for a call that blocks | 4% of switches | The call's arguments are in that process. |

The processes' bells make a cluster's shared page 48 KiB larger, at 301 KiB. A test's bound on that was raised from 256 KiB to 304, by a model that had not made the change.

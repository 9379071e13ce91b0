# Several cores for one cluster

**Problem.** Seven members that compute together took seven times their cluster time on one core, while the others idled.

**Design.** A running member's due time stays in the window as its promise, and members of other lanes start if they are due within a lookahead
of the earliest one. Guests do this themselves under a lock in their page, which the agent never takes. A member that waits spins for up to
500 µs, since its core is otherwise idle. The agent only assigns lanes between windows.

A hand-off to another core costs many times one on the same core ([cores.md](cores.md)), so the agent keeps books. Lanes are tried when members
were charged 1.5 times the time that passed, in turns of 60 µs or more. Each window adds the CPU time used and takes off nine eighths of its real
time. The balance is capped at 10 ms, and at −3 ms the cores go back. These constants were argued and not tuned.

Seconds on an idle 32-vCPU EPYC VM, every run. In *fanout*, seven Python members hash at once, make a call every 100 hashes, and exchange requests.

| | one core | two | eight | 32 |
|---|---|---|---|---|
| fanout | 7.06, 6.99 | 4.84, 4.51 | 2.06, 2.14, 2.38, 2.16 | 2.35, 2.07 |
| its pause p99, µs | 50, 52 | 125, 87 | 117, 125, 129, 108 | 87, 108 |
| its cluster time, s | 4.3, 4.3 | 4.5, 4.4 | 4.5, 4.6, 4.8, 4.6 | 4.7, 4.5 |
| fanout with no calls | 7.11 | | 6.96 | |

| on eight cores | before | with lanes |
|---|---|---|
| seven etcd members | 12.83, 14.08 | 11.96, 12.21 |
| 12 fanouts, a full host | 15.01 | 15.27 |
| the worst p99 among those, µs | 1,429 | 1,540 |

**Costs.** Members' work reads longer side by side: the same run had 2 to 12% more cluster time, and 16% with no calls. [strides.md](strides.md)
traces that, has what was done for members that make no calls, and raises the cap on the balance.

**Leaving a taken core.** Parts of spread clusters queued for their pinned core while others idled. Now such a part drops its claim while it
sleeps, and takes a free core if it finds its own claimed. The claims are the table of users, so this works between agents too. On the same VM:

| | pinned | moving | unspread |
|---|---|---|---|
| five profiles of 600 steps, each on 4 agents, 8 cores in all: seconds | 27.4, 23.4 | 19.1, 17.6 | 14.7 |
| their clusters' pause p99, ms | 3.1 to 3.9 | 0.39 to 1.3, median 0.46 | 0.03 |
| `cross_host.py crowd --with-boots`, cut to 12 or 15 s: pause p99, ms | 1.3, 2.0, 9.4 | 2.9, 3.1, 11.5 | |

The crowd was worse in each of three pairs, though the machine drifted by more than that, and neither side is under 1 ms. Our guess is that parts
which run for microseconds move where waiting would be quicker; we did not trace it. We kept the moves, since a farm's hosts are like the first case.

**The model.** The first ran the shipping window under terms that it made up, and found nothing in 6.4 million states with a lane each.
[one-model.md](one-model.md) has what replaced it.

# How agents talk to each other

## The problem

The etcd episode on four agents waits for another host a few hundred thousand times. Each wait is a message and at least one
wake-up, so on one machine the cost of a wake-up sets the speed.

## One stream for each cluster and pair

The plan was one stream for each pair of agents. That needs a reader thread that hands messages to the clusters' threads, which is a second
wake-up in every hop, and one stalled cluster would block the others' messages. So each cluster has its own streams, which its own thread
polls between turns. It costs six connections for a cluster on four hosts, and a handshake for each when it starts or forks. The shared
stream was not built, so there is no figure for it.

## Waiting awake

A profile of an agent's thread put a third of its time in the scheduler, and most of a `send` in waking the receiver. Three runs of each
commit, in turn, on an otherwise idle 32-vCPU AMD EPYC VM:

| | always sleeping (fe4cabf) | awake for up to 500 µs (c9ba20b) |
|---|---|---|
| the etcd episode on four agents | 38.0 to 44.6 s | 22.5 to 27.5 s |
| time between warps in a ring of sleepers, p50 | 91 to 98 µs | 31 to 36 µs |
| 300 paced clusters on 60 agents, pause p99 with their boots | 2.9 to 3.7 ms | 2.4 to 3.9 ms |

It costs processor time: in one pair of runs on a loaded machine, the agents' threads took 50 s against 33 s. So a part stays awake only while
its recent waits were short, which rules out paced clusters and slow networks. It yields the core on every round, and backs off when it loses it.

The first version rested for a fixed 50 ms after losing the core. On a loaded machine, with a busy observer beside it, a ring's p99 was 6 ms. The
likely cause is that each new try gave a whole time slice away, so the rest now doubles, up to 2 s.

## The crowd

With 300 clusters the pause's p99 was first about 3 ms, three times the target, although the clusters use under two cores. Those runs lasted 20 s, and
began and ended with 2,400 guests booting or exiting at once on 32 cores. With those seconds kept free of warps it is 0.45 ms. Both figures are in
the docs: a part shares its core with whatever else is placed there, and a storm of boots does show in its pauses.

## Ending a stream

The decider tells every host of the last stop, and a host that hears first could close its streams before another has heard. So a
part says goodbye, and only an end without one is a failure. It also waits for the peer to read that far, since closing a socket
with unread input resets it and can drop what is still unsent.

## A core that is shared

A part's thread is scheduled as batch work, so that a guest which wakes it is not preempted just before it sleeps. But then a message that wakes it
waits out the time slice of whatever has its core. With a spinning shell on each core, a spread episode ran 30 to 40 times slower.

We first tried going back to the normal policy for the length of each sleep, saw it slow a cluster whose own agents shared cores, and dropped it:
"a farm's cores are its own". That was wrong. At `spread = 4`, 300 clusters are 1,200 parts on 480 cores, and the program in the way is another
cluster's guest. Five spread profiles on 8 cores, with no network at all, had a p99 of 3.7 ms.

Single runs on a 32-vCPU Xeon VM with other work on its other cores. The ring makes 800 warps beside four spinners, and the profile ran for 20 s.

| | the ring | the profile's p99 | Sentinel, four agents on 1 core | on 4 cores |
|---|---|---|---|---|
| batch throughout | 3.17 s | 3.7 ms | 3.63 s | 1.99 s |
| normal while asleep | 0.13 s | 3.7 ms | 3.86 s | 2.02 s |
| batch throughout, with a slice of 100 µs | 3.18 s | 1.7 ms | 3.66 s | 2.04 s |
| both | 0.12 s | 1.2 ms; 1.7 ms in two longer runs | 4.07 s | 2.18 s |
| normal and a short slice only while asleep, and never waiting awake | 0.12 s | 1.2 ms | 3.96 s | 4.64 s |
| **both, and waiting awake only while it pays** (two runs) | 0.09, 0.10 s | 1.2, 1.2 ms | 4.03, 3.89 s | 2.16, 2.14 s |

A short slice for the guests too changed nothing. Waiting awake mattered because a thread that yields is not asleep, and so cannot preempt. Its rest had
doubled only if it lost the core again within 10 ms, which a cluster with 20 bursts a second never does. It now doubles unless 50 messages found it awake in between.
What is left is probably the neighbour's turn, which lasts up to 1 ms.

In three alternating runs of `benches/cross_host.py shared`, the profiles' p90 went from 2.1 ms to 0.11 ms and their p99 from 3.4, 3.4 and 3.9 ms to 1.2 ms
each time. The ring went from 250 warps a second to 6,900 and more.

The price is 3 to 19% where a cluster's own agents share one or two cores, which only a test does. The crowd of 300 paced clusters also pays: in alternating runs on an
idle VM its p99 went from 426, 426 and 524 µs (71b3aed) to 590, 524 and 1,704 µs (e42ae69), the last while the VM was short of its host's cores. On 60 real machines with a round trip of 3 ms
we could see no gain: the spread profile ran at 2.19 and 2.18 times real time against 2.23 before, and its p99 was 6.8 and 7.3 ms against 5.8.

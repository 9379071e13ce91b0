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

## A core that another program keeps busy

A part's thread is scheduled as batch work, so a message that wakes it waits out the time slice of whatever has its core. With a
spinning shell on each of four cores, a spread episode of 490 warps took 7.3 and 8.1 s, against 0.13 s with all 32 cores to choose
from. On one host it hardly slowed.

Going back to the normal policy for the length of each sleep cut that to 1.1 and 2.3 s. But where a cluster's own agents shared
cores, it was slower: the Sentinel episode on four agents went from 4.9 to 6.1 s on one core, and from 5.3 to 8.7 s on two. These
are single runs on a loaded machine. A farm's cores are its own, so the change was not kept.

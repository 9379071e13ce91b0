# What a member gets when its core is overloaded

**Replaced** by [the time model](time-model.md), in which each member has its own clock.

**Problem.** A cluster's members share one core. To keep timers on time, a turn may take the clock only 50 µs past another member's
timer or packet. A freshly woken member may then finish its burst with the clock held, but one that had already been cut short could not.

That looked right until seven etcd members were offered 1,000 requests a second, about all that one core can serve. They served 567 a
second of cluster time, and used 61 s of CPU where plain Linux on the same core used 31 s. Once the leader overran one burst it counted as
computing. It then got 50 µs every 2 ms, while each follower got a full burst for every message. Its queue grew, so it never became idle again.
A 6 s run did not show this, and a 30 s run did.

Offered 1,500 requests a second for 15 s, on a loaded 32-vCPU Xeon VM:

| burst when freshly woken | burst when cut short and others wait | served a second | wall time |
|---|---|---|---|
| 250 µs | none | 672 | 34.4 s |
| 1 ms | none | 675 | 34.3 s |
| 250 µs | 500 µs | 1,495 | 24.8 s |
| 1 ms | 1 ms | 1,495 | 24.6 s |

**Choice** (5c6ab46). One burst length, 500 µs, for both cases. A computing member gets it only when others are already waiting, so one that
spins beside sleepers still sees the stock rate. Under overload cluster time now runs slower than real time, and each member seems to have
a CPU of its own. That costs wall time and never a verdict. In `off` mode the clock may not be held, so there the others wait.

**What it costs.** At 1,000 requests a second, seven members on one core take 44.5 s in jump mode and 37.4 s in `off`, where the aim was never to be
5% slower. Late members batch their work, and punctual ones do not. Letting timers be late under overload would close the gap and break a promise, so it stays.

**Wrong guess.** A longer first burst was expected to help. It changed nothing: what matters is how a member gets out of the state, not how
rarely it gets in.

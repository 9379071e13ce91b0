# Who runs next, and for how long

These rules were replaced in 911f6f1; [time-model.md](time-model.md) says by what.

**Problem.** A cluster's members on one host share a core and run in turns. While one computes, the clock passes others' timers and
packets. On separate machines those would have been served at once, and jump mode promises that no timer is later than there.

`benches/turns.py` shows it: eight members wake at the same instant every 10 ms, compute for about 100 µs and send a packet. In a
second case two more members never stop computing. We built three policies (974ad34, with the fix c713cbf; removed in 14438f7).
In all of them a member with a due timer or a packet goes before one that is computing.

- **Whole turns.** A member runs until it is idle or its 1 ms lease ends.
- **A bound on lag.** A turn also ends 50 µs past anyone else's unserved timer or packet.
- **The bound, with grace.** A freshly woken member then runs on for up to 250 µs with the clock held.

The worst member's lateness in µs of cluster time, as median / p99, and three timings of 60 s of a loaded seven-member etcd. All are
from a 32-vCPU Xeon VM under other load.

| | timers | packets | timers, beside computing | packets, beside computing | etcd |
|---|---|---|---|---|---|
| whole turns | 704 / 790 | 101 / 139 | 1,229 / 1,721 | 105 / 140 | 3.39, 3.48, 3.40 s |
| a bound on lag | 351 / 352 | 407 / 673 | 401 / 402 | 409 / 457 | 3.71, 3.90, 3.50 s |
| with grace | 50 / 50 | 102 / 128 | 52 / 53 | 103 / 135 | 3.69, 3.67, 3.85 s |

**Choice.** The bound with grace. Whole turns are about 8% faster, but make timers ten to twenty times later than Linux's own slack
does. The bound alone does not work either: each member needs some room on the clock to run at all, and eight rooms add up.
[Overload](overload.md) later changed the grace to 500 µs, and gave it to more turns.

## What went wrong

**Packets were a millisecond late, and only with grace.** We had expected a held clock to drop the real time that it hid. The barrier
owes that time instead, up to 1 ms, and pays it as soon as no timer stands in the way. An unread packet counted as work but not as a
timer, so the whole debt landed between its sending and its reading: a median of 660 µs in the first case. No test saw it, since
their margins are for loaded hosts. It took this benchmark. An unread message now holds the clock as a timer does (c713cbf).

**Members that boot together read the same date.** We had assumed that running in turns makes their readings differ. On one host it
does. But a program that reads the clock at its limit gets the limit itself, and four hosts that start at zero grant the same limits.
With 24 members on four hosts, 53 of 150 runs had twins. A boot now gets no grace, and its limit is lowered by under 256 ns to one that
is the member's own. That left twins in 31 of 2,000 runs: hosts catch up to the same reading, so their leases ended at the same
one too. With the lease folded into the limit there were none in 2,000. Two free-running readings can still meet by chance.

**A lying kernel could stop its cluster's clock for good**, with a timer that was always due. Each turn was within its terms, so the
episode never reached its limit. The fuzz test of the agent hung on it. A cluster now fails if 32,768 turns gain under 20 ns each.

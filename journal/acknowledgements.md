# When to acknowledge

*Replaced by [tcp-segments.md](tcp-segments.md): ACKs are now delayed as on Linux, and the four conditions became one rule.*

## The problem

A packet to a sleeping member costs a turn, which is a hand-off between processes. A request and its reply are two turns,
and the ACK of the reply is a third in which nothing happens. etcd's peers use a connection for each direction, so their
ACKs never ride on a reply. We expected bare ACKs to be a third of all turns, and the main thing to save.

The episodes below are seven etcd members, Redis with Sentinel, and eight Python lease holders, of about nine minutes each.
They ran on a shared 32-vCPU Intel Xeon VM under heavy load, so counts say more than times do.

## Holding the ACK at its sender

The first design held an ACK until another packet went to the same member, for 150 ms at most, and only if that had lately
paid off. A flag in each segment said whether its sender could wait. eb26c5f has it with four simpler policies. Medians of 3 runs:

| policy | Sentinel turns | warps | packets | etcd turns | packets |
|---|---|---|---|---|---|
| every segment at once | 69,967 | 35,659 | 65,884 | 593,633 | 321,345 |
| at the end of the turn | 69,683 | 35,691 | 54,145 | 611,392 | 295,407 |
| held 40 ms, much as on Linux | 83,792 | 44,277 | 52,763 | 604,284 | 291,280 |
| held 150 ms | 79,459 | 43,450 | 51,840 | 562,270 | 286,606 |
| held while it pays | 70,463 | 36,801 | 52,888 | 568,743 | 289,937 |

A delayed ACK is the worst choice for Sentinel: it adds a fifth to the turns and a quarter to the warps. Holding while it
pays avoided that loss and gained nothing. It seemed to save 7% of etcd's turns, but those vary by 10% and more between
runs, and in the next table the saving is gone. Spread over four hosts it did not help either: etcd took 769,655 turns
against 747,826. The guess was wrong because most turns are for timers: etcd takes two turns for each packet.

## Letting the ACK wait at its receiver

The receiver need not guess. It knows whether an ACK could wake a program or release a segment, and whether it will wake
before its retransmission timer anyway. If it says so as it yields, the agent puts a bare ACK in its inbox and gives it
no turn. The ACK is later applied as of its arrival, so round-trip estimates stay true. 6547178 has both mechanisms.
Medians of 5 runs:

| | Sentinel turns | seconds | etcd turns | seconds (range) |
|---|---|---|---|---|
| at the end of the turn | 69,444 | 1.95 | 571,293 | 10.77 (10.55 to 11.06) |
| held while it pays | 70,493 | 1.97 | 606,317 | 11.11 (10.13 to 11.59) |
| **waiting in the inbox** | 63,690 | 1.93 | 534,142 | 10.52 (10.34 to 10.52) |
| both | 64,820 | 1.93 | 534,246 | 10.70 (10.43 to 11.29) |

The leases episode takes about 1,780 turns under every policy. At first we kept the wait, which saves 7 or 8% of the turns and
about 2% of etcd's time, and removed the hold. That also removed a difference from Linux: a held ACK could be lost to a
partition that began up to 150 ms after its data had arrived.

## Why the wait went for a while

A warp could pass an ACK that lay unread in an inbox. No program could tell, but only by an argument about TCP's states
that every later change to the stack would have had to keep true. The promise is simpler: no warp happens while a message
is in flight. 2% was no reason to bend it. 6547178 added that wait, and 5c6ab46 still has it.

## The wait that stayed

Exact time changed both objections. Transit is now a modelled cost, so the barrier can live through an ACK's flight without
waking anybody: its arrival counts as a timer of the agent's that does nothing. And a run with free computing has a digest,
so "no program can tell" is something to test, and no longer to argue.

The sender marks a *plain* ACK. A member that goes idle says whether such ACKs can wait, and takes them in when it next
wakes, each at its own arrival time. The first sketch asked only whether some connection would react to one. That missed
four cases, and each became a condition:

| what could go wrong | the condition |
|---|---|
| The member wakes for a retransmission timer that the ACK would have cancelled, which costs the turn and a warp too. | It has an earlier timer of its own. |
| The ACK arms a timer, and that is due before the member wakes. | It wakes within the least timeout, 200 ms, and no connection has more than a segment in flight. |
| The connection has ended, or the member has rebooted, so the ACK needs a reset. | The ACK answers data that is under 2 ms old, and no connection has changed its state for 3 ms. |
| Later data overtakes the ACK, which then needs an answer. Or the member is a router. | It takes exactly the base latency and no hop, and the member does not forward. |

With free computing, seed 1 and one date, on one host:

| | Sentinel turns | windows | warps | etcd turns | windows | warps |
|---|---|---|---|---|---|---|
| every ACK has a turn | 70,604 | 18,781 | 34,584 | 386,430 | 32,747 | 122,732 |
| plain ACKs wait | 65,007 | 19,035 | 34,584 | 353,148 | 33,310 | 122,732 |

That is 7.9% and 8.6% of the turns, against a bar of 8% for either that was set beforehand. Counts vary by about 0.5% with
the host's ticks, and the windows are from a second pair of runs. Each episode's digest is the same before and after, and on
one host and on two. We had counted 12% of etcd's turns as bare ACKs, and did not find out which condition keeps the rest.
The machine was too loaded to time a gain this small: at 12 µs a turn it should be 0.4 s of etcd and 0.07 s of Sentinel.

Members get no loan in a window that begins before such an arrival, so the agent makes more of the warps itself: 4,500
instead of 270 for etcd. Episodes whose `latency` is above the base gain nothing.

## Where the time was

For bulk data it was in the mailboxes. serde writes a `&[u8]` a byte at a time unless told otherwise. Copying packets
whole, in the same commit, took `benches/network.py` from 252 to 1,330 MB/s, in one run each.

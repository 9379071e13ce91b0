# Our own TCP, on smoltcp's wire formats

## The problem

Failure episodes are about what TCP does when a peer goes silent, so the stack has to give up and try again when Linux
would. It has to live in the guest, so that a fork copies it. And it must arm few timers, since each one that fires is a warp.

## smoltcp's sockets, or our own

We read smoltcp 0.14's `socket/tcp.rs` and did not build on it, so there are no timings to compare. It differs from Linux
in just the places that episodes probe, and these are private constants or missing mechanisms, not settings:

| | smoltcp 0.14 | Linux |
|---|---|---|
| least retransmission timeout | 1 s | 200 ms |
| greatest | 60 s | 120 s |
| TIME_WAIT | 10 s | 60 s |
| listen backlog | none | yes, and a full one drops SYNs |

Using it would have meant keeping a fork of its
largest file. We kept its `wire` module, which parses and builds IP, TCP, UDP, ICMP and DNS without allocating.

Two things made our own stack small. Links have no bandwidth and no queue, so there is no congestion window. And they
keep packets in order, so one SACK block says exactly what was lost. Positions in a stream are 64-bit and never wrap;
sequence numbers exist only at the edge.

## What Linux taught us

We wrote the timers from what we knew of Linux, wrote down the expected time of 22 cases, and then ran them on Linux 7.3
under nftables. 21 expectations held. Running the same cases in a guest found a second fault.

- **A zero window and then silence** timed out after 1,169 s in a guest and 1,068 s on Linux. The gap is one probe. We
  put it down to `tcp_invalid_ratelimit`: Linux answers such probes at most twice a second, so the second one counts as
  lost. With that limit the guest takes 1,049 s, and the rest is in line with Linux's late timers in the other long cases.
- **A full backlog let a third client straight in.** The handshake's last ACK waited for the end of the turn like any
  other, so the next SYN overtook it and found the queue one short. That ACK now goes at once.

## Names

To make unknown names fail at once, `nsswitch.conf` first said `hosts: files`. Go's `net` tests showed what that broke:
Go then never uses DNS, even through a program's own dialer, and 235 of 254 cases passed. With `files dns` and no server,
the failure would be a temporary one, which programs retry. So the stack answers DNS itself. That and
`/proc/net/igmp` brought the suite to 253.

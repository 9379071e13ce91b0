# The barrier protocol

[rounds-and-errands.md](rounds-and-errands.md) has the latest rules. The protocol below was replaced in 911f6f1; [time-model.md](time-model.md) says by what.

## The problem

Seven etcd members and a driver go idle about 2,000 times per simulated second, so a nine-minute episode has a million chances to
warp. With the plain barrier (pause, vote, log, resume) the episode took 127 s on four agents and 17 s on one. A plain round
took 180 µs, longer than most gaps, so most were declined: it made 171,000 warps and let 126 s pass at the stock rate.

## What was built

Both protocols were built on one core, so that they shared the clock, the counts, the limit, the stops and the model check. The
plain one differed in three rules: the token stayed on host 0, a host voted only when asked, and everyone was released after
each warp. It is the default at caf5ad6, and was last in the tree at b7f6742.

The one that stayed has standing votes, a travelling token and loans, as [docs/warps.md](../docs/internals/warps.md) describes.

These are single runs at b7f6742, with four agents in one process over loopback TCP, on a shared 32-vCPU Xeon VM at a load of 45
to 65. The etcd runs were side by side. Neither protocol flushed before resuming here; [warp-log.md](warp-log.md) has that cost.

| | plain | standing votes and a token |
|---|---|---|
| etcd on one host | 17.4 s, 1.44 million turns | 11.9 s, 0.53 million turns |
| etcd on four hosts | 127 s, 414 s skipped | 49 s, 505 s skipped |
| its warps, and those that crossed hosts | 171,000, all | 869,000, 108,000 |
| its cross-host pause, p50 / p99 | 180 / 1,966 µs | 53 / 425 µs |
| a ring of sleepers on four hosts, p50 / p99 | 360 / 3,670 µs | 53 / 262 µs |

Most of the gain is in the seven warps of eight that need no message at all, not in the quicker crossing.

## Choices inside it

**The host with the next timer makes the warp.** The first sketch had the holder warp and then release that host. Sending the token
instead takes the same one message, and leaves the token where the following warps will be. It also means that a host only ever
warps to its own timer or a stop, just as a lone host does.

**The stock clock travels with the token.** A voter's clock is held, so each pass would lose its transit time, and a cluster with
little to skip would be slower than `off`. The receiver adds the transit to its stock clock. A gap shorter than a hop is then
simply lived through, and needs no rule of its own.

**Catching up halts at timers.** The plan was to release a voter some way ahead of its timer, which needs a guess at the network's
delay. In its place, a reading never passes an unserved timer or a waiting packet's stamp. A late release then costs real time
only, and the timer fires at its exact reading.

**The token stays while several hosts are awake.** A leader's heartbeat wakes three hosts whose replies and votes all come back to it.
The token leaves only for the one host still awake, and only along with a call or if that host is known to be running. Otherwise
it would cross the vote that is on its way and cost two more hops. This was reasoned from the traffic, not measured against the alternative.

**Patience.** A host does not vote if its own timer is within 30 µs. With 0, 30 and 150 µs the etcd episode took 44, 49 and 41 s in
one run each, which is inside this machine's noise. It stays at 30 µs, about half a hop.

**Stops belong to the decider.** It knows the highest limit that was ever published, so it can place a stop with no round of
acknowledgements. The price is that a stop asked for on the spot comes up to 10 ms of cluster time later.

## Measuring a pause honestly

A cross-host pause starts on one host's clock and ends on another's. The first estimate of their difference, the mean of the
quickest message each way, passed its unit test with two hosts. Timed from outside on four, the median time between warps was 91 to
98 µs, while the reported pause, which is only a part of that, was 106 to 164 µs. In a ring the token only goes one way, so the other
direction had a few cold samples from the start, and they aged. Now a peer with another clock gets an answer every 250 ms, and clocks
that cannot be told apart count as one. The medians then agreed to 1 µs (1e11437).

## The model check

It drives the shipping state machine, and lets an agent step only when something has woken it, so a lost wake-up shows as a dead end.
The largest scenario in the suite has about 600,000 states. Scenarios of 1.0 and 1.4 million passed too, and were cut down to keep the
suite short, and so did 300,000 random runs. It found no fault in the protocol as first written. With packets left out of the counts
it finds a warp that passes a packet within about 2,200 states.

The first fuzz test replayed recorded traffic at one host, and ran suspiciously fast. A host that is out of step with the recording
should refuse it after a few messages, so it was replaced with one that damages live traffic.

## What is left

When a job passes from host to host over TCP, each step takes three hops: the job, its acknowledgement, and the vote of the host that
received the acknowledgement. No barrier that keeps packets out of warps can save one of them.

# Fewer messages between hosts

[slow-pauses.md](slow-pauses.md) traces the p99 that is left here, and replaces the rules for errands and stops.

## The problem

A spread cluster waits for its messages. Each step of the profile moved the token three times: for the job, for its bare acknowledgement, and back.
And while several hosts were due, each window cost a grant and a vote. [The manual](../docs/internals/warps.md#across-hosts) describes what we built.

## Quiet acknowledgements, and why errands

Letting such an ACK wait for its host's next call is simple, and takes most warps off the network. But a member that has sent and then blocks is due
only for its retransmission timer. Its host is then called for nothing 204 ms later, which costs a warp and two messages. We weighed two ways out:

- **The holder cancels the timer itself,** if the ACK's number is the one that the member named. Only argued, and rejected: if the guest then drops
  the ACK, as when `eth0` is down, a timer is late. A wrong guess must never cost more than time.
- **An errand.** The host takes the ACK in and votes again, while the holder goes on. That rests only on what the stack ensures by construction:
  noting an ACK never makes a member due sooner. The token cannot move until the answer is in.

An errand is no grant. A first sketch made it one, but the answer would then have granted a caller's hold while the holder was free to warp.

## Rounds

We considered having no holder at all, with every vote going to every host. But a lone host would then send to all at each hand-over, and pacing and wishes
depend on real time, so they need one decider anyway. So the token is copied only while several hosts are due. Letters carry the number of rounds that their
sender has ended, since one can overtake a ballot on another stream. A packet's bytes go only to its own host. The limit of 8 hosts is a guess, and was not measured.

## Figures

Four agents ran on one 32-vCPU VM at a load of 50 to 85, with each message held at its receiver until 1 ms after it was sent, by a patch that also switched
each rule off. Variants ran side by side or in turn, three times. These are medians, with ranges. The load swamps the tails, so counts say more than times.

The profile, 400 steps. *Efficiency* is charged computing for each real second, and was 0.96 on one host:

| | efficiency | warps | those that waited for a message | pause p50, µs | p99, ms |
|---|---|---|---|---|---|
| neither | 0.67 (0.61–0.68) | 357 | 356 | 1,180 | 4.7 |
| rounds | 0.72 (0.46–0.72) | 356 | 356 | 1,180 | 4.2 |
| quiet ACKs | 0.63 (0.56–0.70) | 388 | 93 | 61 | 4.7 |
| with errands | 0.70 (0.51–0.75) | 356 | 27 | 107 | 3.9 |
| all | 0.77 (0.66–0.77) | 356 | 23 | 107 | 3.4 |

A second set gave 0.71 for neither, 0.77 for quiet ACKs with rounds, and 0.81 with errands too.

20 s of seven etcd members took 14.8 s (14.3–15.8) with neither, 14.7 (13.3–15.3) with quiet ACKs and errands, and 13.2 (10.5–13.4) with all. Its pauses of
two messages or more fell from 366 to 156, of about 4,500. With no delay all three took 3.1 s. We had expected a third off etcd.

The p99 is still more than one message's delay. With 10 ms in place of 1 it was two delays, so it is not only the load. We did not trace it. Going on after
a stop takes a vote and then the token, and a hand-over waits for an errand, so those are the suspects.

## What the model missed

It passed 300,000 random runs, and then a test of forks hung. A stop's grant had delivered an old ACK, which made its host due in the past. The cluster
was paused, so no member could take it in, and the stop that resumes waited for ever. The model's stops had never paused. Now they can, and its random runs
got stuck until the rule was mended.

Rounds multiply the orders, since an idle host can take its ballots at any time: one scenario went from 311,000 states to 1.5 million. The two largest
scenarios run without rounds, as clusters of many hosts do, and each has a smaller twin with them.

## The two rules

- **While several are due, all have a copy of the token.** In such a *round* each vote goes to every host, and each host decides the next warp and
  window from the same votes, logs the warp, and grants itself. So a window costs one message's delay. Once one host is due, or there is a stop, a wish
  or pacing, all copies name one holder, with no message. A cluster on more than 8 hosts has no rounds, and its windows cost a round trip.
- **A quiet acknowledgement calls no host.** A vote names the members that await one. For any other, it waits until its host is next called, and
  the cluster lives through its flight. If that host is due only for a timer that it may cancel, the holder sends it on an *errand*, to take in what has
  arrived and say when it is due now. That can only be later, so warps go on meanwhile, and the token may leave. The next holder then asks again.

## How records and wishes travel

- **Outside rounds, records travel with grants and with the token,** and the receiver logs them before any guest runs. A host that nothing wakes gets them
  by errand, within 100 ms of real time.
- A host that has news from a caller sends every host a *wish*, and whichever has the token answers with a grant.

# Slow links within a window

**Problem.** A greater `latency` should let members run further apart, and it made lanes slower: 128 Consul agents gained 1.6 from six cores at 2 ms, and 2.3 at the base latency.
[The post](post.md) served only the base latency. Every other packet closed its window, and the agent opened another when the packet's flight began. Opening a window takes time for each member, so the cost grew with members times packets.
The lookahead was also the least latency of any link, so one close pair took it from everybody.

## What a packet on a slow link needs

It waits like netem's, and is in flight only for its last 250 µs. No warp may overlap that span. A partition or a freeze that begins before the span must still catch the packet.

| option | outcome |
|---|---|
| Take the link's latency as the base latency, as a prototype did. | The simplest, and it gained most: 3.8 on six cores. But gaps of up to 10 ms would pass with no warp and no log, and a packet in flight could no longer be cut. The base latency is to stay at 250 µs, so we did not. |
| Make the receiver due when the flight begins. | Argued. It takes a quarter of a millisecond from the lookahead and wakes members for quiet acknowledgements. It does nothing for packets to members that are off, which are a third of all in the case that we care about. |
| Make the sender due then. | Argued. It costs a second turn for each packet. |
| **List the spans in the window.** | Chosen. A member that passes to its next event warps around them. Spans that touch are joined, so a busy cluster has few, and 64 hold over 15 ms of any traffic. |

Joined spans must not be added to the window's `flight_until_ns`, which outlasts the window. A stop may drop the later packets of a span, and their time would then pass unlogged. So each window gets its list anew.

## Kernels get packets early

[post.md](post.md) gave up here, since a later partition must drop a packet that a kernel has collected. But faults come only at stops. So the agent keeps its own copy until the flight begins, and each stop tells kernels to drop what is still on a link.
At a stop the state is then just what it was before this change, and forks, snapshots and faults needed no edit. The agent gives out its held packets 10 ms early in the same way, so links with loss, jitter or long delays also take fewer windows.

Two things could have made a run depend on which way a packet went:

- **A link holds only so much.** The agent decides that after the receiver may have had the packet. So members may post half of a link's room in one window, all together, and nothing while some link may be over half full.
- **Two packets of a link can arrive at one instant,** if its latency changed between them. So slow links have no post after a `link` fault, until the older packets have arrived.

## A lookahead for each pair of zones

A member's horizon is the least, over zones, of that zone's earliest promise plus the lookahead from there. The table is closed under ways through third zones, since a member may pass on at once what reaches it.

**Wrong guess:** that `zones = { a = { b = "2ms" } }` over the default latency would gain. A guest's fault or exit takes effect one `latency` later, exactly, so no member may be further ahead than that. The user has to give the greater value as `latency`, and the close zones as exceptions.

A packet that needs the agent used to lower the horizon of every running member. With zones, one may already be past that time, and would then have reported less than it had done. So each seat now keeps its own horizon.

## What the model found

`window_model` got the spans, early packets, stops that drop them, and zones, before the code first ran. Its random runs on two hosts found an older slip in the barrier.
A quiet acknowledgement whose flight was to begin exactly at a stop counted as in flight, though the stop could drop it. So up to 250 µs more could pass with no warp. It now counts as waiting, as a loud packet does.

## What a tester tried

The tester was a model that wrote none of this. It found no late packet, no early timer and no replay that differed.

Its members sent datagrams, fragments, TCP streams and floods, answered at once, exited, and asked for faults. They printed the time of everything.
Seeds chose 3 to 9 members, a latency from 250 µs to 11 ms, zones with latencies up to 25 ms, late starts, and up to 13 faults, often microseconds apart.
Those were partitions, refusals, links with loss, jitter, duplicates, a bandwidth or an MTU, power losses, reboots, freezes, resets and new addresses.

| what was compared | episodes | outcome |
|---|---|---|
| one core, `cores = 3`, forced lanes, cut windows, and two hosts with and without lanes | 108 | the same output and digest |
| branches on one core, through snapshots on three, and on two hosts | 51 | the same output |
| charged branches and their replays, on other numbers of cores and on two hosts | 30 | the same digest |
| an unbroken run, one with 12 pauses, a fork and a save, and one paused at random | 16 | the same output |
| floods that fill a link of 4 or 10 ms, with a freeze and a `link` fault | 4 | the same packets are dropped, and aad84e86 drops those too |
| 240 and 300 members in 40 zones, with a partition of over 200 sides | 2 | the same output and digest |
| 0ff946fc, with datagrams at fixed dates through zones, partitions, links, freezes and power losses | 20 | the same 17,704 arrivals, to the nanosecond |

Half of the first two rows used only faults that aad84e86 has, and gave its output too, with one exception. **A seed now gives other losses on a link between zones.** A plain link used to move its dice with each packet, and no longer does.
That showed in 6 of the first 26 episodes, so the later ones had no random conditions between zones. Digests differ from aad84e86's as well: in the one capture that we compared, the times were the same, and large datagrams no longer had the flag that forbids fragments.

A farm of 0ff946fc with results and a queue of episodes that have zones opened whole. Its saved clusters and recordings are refused, as those of any other build are.

Two things were wrong, neither of them a clock. The manual said that every cluster waits for its cores, and those from `start` and `fork` do not. And the notice of a small host gave the number of members as the cores that were asked for, if that was less.

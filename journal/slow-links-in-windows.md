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

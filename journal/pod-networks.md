# Networks inside a member

Partly replaced by [netfilter](netfilter.md): a packet now goes hop by hop, and an address on `eth0` can move.

## The problem

A member had one stack, and a route was arithmetic: an address gave a member's index. Pods need a stack each, links between them, and routes that
CNI plugins change through netlink.

## Packets, and no frames

| option | why not, or why |
|---|---|
| Ethernet frames, with ARP, neighbour caches and learning bridges | The most like Linux, and it would allow packet sockets. But caches expire by timers, each of which is a warp, and the agents would have to carry frames. Not built. |
| One stack, with sockets tagged by namespace | No packet would cross anything, so a link that is down or a missing route would have to be faked. Not built. |
| A stack for each namespace, and one table of links and routes that says where an IP packet ends up | Chosen (aa9c7ef). A route through a member is just that member's index, so the agents did not change. |

The table looks for a neighbour where Linux would ask. A packet's whole way through a member is found in one step, and it is queued once.

| | ns |
|---|---|
| the lookups for one packet between members, at both ends together | 61 |
| a TCP round trip on loopback | 1,503 |
| across a bridge of 2 pods | 1,798 |
| across one of 110 | 11,150 |

The first is the routing crate alone in a loop, and the others are from `benches/containers.py`, on a loaded machine. The search of a bridge's ports is linear. 110 is the kubelet's
most, so it has no cache.

## What the lack of ARP costs

- Another member could not find an address that was added to `eth0`. That is refused, since a floating address that only worked locally would
  give wrong verdicts.
- A missing neighbour is known at once, where Linux asks for 3 s. Failing at once would invent faults while a link comes up, so TCP ignores
  "host unreachable" until the SYN that it sends at 3 s. The first try counted two repeats, and failed at 2 s: the stack's first SYNs are a second apart.

## Netlink

Notifications are the difference between two dumps, so no change has to remember to announce itself, and it costs nothing with no listener. A listener
does not hear of a state that came and went within one request.

1,440 random changes gave the same errors and tables as Linux on the first run, and the real `ptp` plugin worked unchanged. `ip link add` did not: it
first sends an empty request, and takes any error but `ENODEV` to mean that links cannot be made. Tests that build their own messages could not have found that.

## How members learn of an address that moves

A member can add addresses to `eth0`, as a failover script does with `ip address add 10.0.0.100/16 dev eth0`. That tells every other member
at once, like a gratuitous ARP. One that missed it, because it was off or cut off, asks when it first needs the address, and again when it
has had no answer and no TCP segment from it for 30 s. It turns to another holder only if the one that it knows leaves the question open for a second. So two
members can both hold an address, and each side of a partition can go to its own. These messages are IP packets of protocol 253, and meet the same faults as any other.

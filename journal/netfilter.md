# Netfilter

## The problem

No stock chart ran without a Service, and a Service is kube-proxy's rules. The guest's kernel had none, and routing decided a packet's whole way
from its address alone, so there was no place to put them.

## What speaks to kube-proxy

| option | why not, or why |
|---|---|
| A relay in place of kube-proxy | It existed, and passed most checks. But a server saw the relay's address, and the failures of kube-proxy and conntrack themselves could not be tested. |
| The host's netfilter, in each guest's host namespace | It would widen the sandbox, and could neither fork nor replay. Not built. |
| Legacy iptables, through `setsockopt` | A second engine for tools that distributions have dropped. Not built. |
| nf_tables over netlink, with iptables' extensions inside its rules | Chosen (a03c12a). One engine serves `nft` and `iptables-nft`. |

Each of iptables' matches and targets is put in the terms of nftables' operations, on spare registers, so only `recent` has code of its own at run time.
A rule also keeps its attributes as they were given, and lists those. That spared a second encoder for each expression. Only counters, and the names
of sets and chains, are filled in when it is listed.

A batch changes a copy of the ruleset that shares all it has not touched. Linux keeps an undo log and two generations instead, since its packets do not
wait for a batch. Here they do. The fuzz test checks that a failed batch leaves the listing as it was.

Tracked connections have no timers, since each would be a warp. An entry is found dead when it is looked up, and the table is swept when it has doubled.

## An address that moves

| option | why not, or why |
|---|---|
| Send to all members, and let the holder take it | Two holders would both answer, which hides split brains. Not built. |
| A table in the agents | Every agent of a cluster would have to agree on it at one cluster time, and a partition would not delay it. Not built. |
| Members only announce | One that boots later never learns. Not built. |
| Members announce and ask, in packets of their own | Chosen. The agents did not change, and faults apply. |

The price is that an address which nobody holds fails after 3 s, as on Linux, where it used to fail at once.

## Wrong guesses

- That only the newest revision of each extension is needed. iptables 1.8.9 knows only revision 0 of `SNAT` for IPv4. It also asks for `limit`,
  though it then sends nftables' own.
- That an answer to one question is a plain message. For `nfacct` and conntrack Linux marks it as part of a list, and kube-proxy relies on that to read
  the acknowledgement. Without it, each later request read the one before's.
- That a test passes if Linux and the guest print the same. At first both printed `nft`'s syntax errors. Each command now has to succeed or fail as the test says.

Apart from the first of those, the rules, listings and packets of the two C tests agreed with Linux 6.1 on their first full run.

## Left out

TCP's window is not tracked. From Linux's source, a segment is invalid for that only when the tracker has missed part of a connection that it saw begin.
ICMP errors have no rate limit, here or in the rest of the stack.

## What a member with no rules pays

Instructions for 20,000 round trips of 32 bytes through the stack alone, half between members and half on loopback, by callgrind:

| | millions |
|---|---|
| before, with a route found in one step | 191 |
| hop by hop, as it first landed | 214 |
| with the hooks out of line, and addresses compared as numbers | 199 |

That leaves 190 instructions for each packet, none of them in netfilter. A second path for members with no rules would win those back, and repeat the logic.

## When entries are forgotten

Entries last for Linux's times. They have no timers, and so cost no [warp](../docs/internals/warps.md): one is found to be over when something looks. They can be
listed and deleted, but not made or changed by hand. A full table forgets a few entries at once, the oldest first: closed TCP connections, then entries that are
not `ASSURED`, then half-closed connections. With none of those, it drops new connections. Linux takes up to a minute to forget closed ones.

An entry counts as 320 bytes of the member's `memory`, and an element of a set as 96. While they come to 1 MiB, those that are over are freed every 10 s.

# Faults of names, addresses, connections and paths

## The problem

Of 25 public bug reports, 16 could not be shown as episodes, and names came first among the causes. No fault slowed a lookup, and no member came back at
another address, so a cached address passed every search. Redis Sentinel's failure under hanging lookups needed a hand-made rule and an edit of `/etc/hosts` in each member.
A partition of port 53 met no packet, since the name server is inside each member. Nothing reset an idle connection, and a router passed 1,500 bytes through a link of 1,400.

The options below were weighed on paper, and only the chosen ones were built. None of this is on a path that runs without a fault, but for one comparison for each forwarded packet,
one route lookup for each datagram to another host, and a copy of each answer from a name server other than the built-in one. Those costs were not measured.

## Lookups

| where a fault could act | why not, or why |
|---|---|
| In the built-in name server | Pods ask CoreDNS, and users bring servers of their own. It would miss both. |
| In the switch, on port 53 | Most lookups never leave their member. |
| **As an answer reaches the socket that asked** | One place covers every server and namespace, after NAT. It misses lookups over TCP, which then leave the fault without evidence. |

Plain members find each other in `/etc/hosts`, which no such fault touches. Dropping those lines for good would change every existing episode, and programs that read only that file.
Dropping them in episodes that have a lookup fault fails for guests' and callers' faults, and would split base runs that branches share.
So the kernel turns just the lines that it wrote into comments while a fault lasts, beneath the file system, and restores them byte for byte.

A stale answer has two sources. The built-in server answers from how things stood when the fault began, since a plain member has never asked before. For any other server the kernel remembers the last answer to each question.
The evidence is strict: an answer must have differed from the true one, ignoring order and time to live. The price is that a drawn `stale_lookup` seldom acts. Among 40 kinds of fault, in 12 branches of 16 faults, none did.
So sweeps do not draw it. To make it act, a drawn fault would have had to move a second member too, and the file can hold the stale fault while the sweep draws `readdress`.

## Another address

A key on `restart` would have touched every place that builds one. `readdress` is shaped like `wipe`, whose rules for a member's life were there already.
Every part of a cluster computes the same new address from the same faults, so no message between hosts is needed. Addresses come from the top of a subnet, away from members and from the low ones that users give to failover scripts.
The old address falls to the code that asks for an unknown neighbour, which gives Linux's `EHOSTUNREACH` after 3 s with no new logic.

## Refusals and narrow links

The answer could come from the sender's kernel, as if from a rule. It would then take no time, and every kernel would have to be told of every partition, also after each boot.
The switch answers in its place, one round trip later, which is never sooner than a real reply and so is safe for any window. The answer travels as a packet from the sender to itself, which no partition stops.

A packet here can stand for a batch of segments or for fragments, so its length does not say whether it fits. `routing/src/sizes.rs` reads the segment size, IPv4's "don't fragment" bit, and for IPv6 a fragment size in the flow label.
Routers within a member use the same function. That let Linux under QEMU judge the senders' side: `netfilter_narrow_links.c` prints the same on both for TCP and UDP, over IPv4 and IPv6, with errors and without.

## A path of a disk

The disk's model has one queue and one journal, and its write-back knows inodes and not names. Scoping each of its conditions would have meant a path for every request, down to the flusher.
A fault of a path is a layer above that, where a call still has its file's entry. It cannot hold write-back, so its `stall` holds the writes themselves.
Each path is a target of its own, so that two volumes of one node can have different faults, and ending one leaves the other.

## What went wrong

`read_only` was meant to be ext4 after an error. Debian's Linux 6.1 under QEMU agreed on 10 of 15 calls, whether the journal was aborted by a remount or by `trigger_fs_error`.
It lets a buffered write, a direct overwrite, an `open` for writing, `chmod` and `access` succeed, since they need no journal at once. A fault named `read_only` that takes writes would surprise, so at first guests refused those five and the flush of a clean file, and the comparison left them out. [The second reading](second-readings-of-names-and-paths.md) put them back.

A `reset` first gave "no answer from its member's kernel". The agent gives a kernel a turn within a stop only for the faults on its own list, apart from the world's list of those that need an answer.
The ledger caught that as it should: the run was `incomplete`, and no pass.

## What a tester found

The tester wrote none of this, and looked for a fault that does nothing and still passes.

| tried | result |
|---|---|
| A path's `stall` whose only writers are `cp` and `sendfile` | **It passed and held nothing.** [Fixed](bugs/path-stall-passes-without-holding-a-copy.md), with a fault that lies wholly beneath another path's stall. |
| `stale` with two servers that disagree | Their difference counted as evidence. [Fixed](bugs/second-name-server-counts-as-a-stale-answer.md). |
| `delay` for a member with its own `resolv.conf` | It lost the members' names. [Fixed](bugs/slow-lookups-lose-names-with-another-server.md). |
| `readdress` of a kubeadm node | The run failed in Lockstep's own program. [It is now refused](bugs/readdress-of-a-node-fails-the-run.md). |
| A lookup over TCP during a fault | The manual said that it resolves. It does not, since the built-in server takes only UDP, and the manual now says so. |
| `status` after `readdress` | It showed the old address. It now shows the new one until the cluster ends, since the record has no addresses. |
| Refusals and an `mtu` in 12 runs: six mixes of `cores = 2`, latencies of 2 to 40 ms and zones, on one host and on two | Each of a client's 60 refusals took one round trip, within 0.05 ms. The segments shrank, and every run replayed. |
| `lookup` and `readdress` across power losses, a full disk, a freeze, a wipe and a late start | `/etc/hosts` was right after each, and the IPv6 address still answered. |
| A restart policy with `signal`, `crash`, `reboot` and `readdress` | It acted as the manual says. |
| An `mtu` of 9,000, an `icmp` or refusing partition with no traffic, `readdress` of a member that stays off, `reset` of a frozen one, `full` of an unused path | Each was `incomplete`. |
| A leader that is killed with four of these faults in force | They held, also in a fork, and ended when asked. |

Two things stay. A copy of `/etc/hosts` that a program takes during a `lookup` fault keeps its comments.
And a request that a stall holds counts for the other keys of the same disk or path, so `stall` with `fail` can pass though no write fails. That is a known issue, and by its code the whole disk counts so too.
Linux has not judged `reset` or `refuse` as faults, and no run had 2,000 members.

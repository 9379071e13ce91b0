# Volumes that members share

**Problem.** Five of 14 public set-ups share writable volumes. etcd's servers keep their whole data there, for a checker that reads it at the end. Each member has its own kernel, perhaps on its own host.

| option | verdict |
|---|---|
| A file server in the agent, and a round trip for each call | Argued. A second file system to write, 0.5 ms on each of etcd's writes, and no `mmap`, which its database needs. |
| Copies that exchange changes with no order | Argued. `O_EXCL` could have two winners. |
| A whole copy in each kernel, and one lease for the volume | Built. Calls are the kernel's own, so permissions, links and locks are as Linux has judged them. The holder pays nothing. |

Messages go as stops, which all parts see in one order, which count as in flight, and which a fork carries over. So the lease is a queue that each kernel keeps alike, with no owner that
could fail. A kernel obeys the agent while its member is off or frozen, and gives the lease up at once then. It does not pin the lease for a call: a call takes it as it walks into the volume, and tasks
give way only where they wait, after which they ask again. Pinning would deadlock on a blocked `flock`, or on two volumes.

A member that has waited keeps the lease for 1 ms, so two busy ones do not trade it at each call. The holder also sends its changes after 50 ms, for watches and mappings, which make no call.

**Costs.** Every byte is copied to every sharer. A power loss takes nothing there, as when a container is killed, so a server whose data is shared is not tested against lost writes.
Stores through a mapping cannot be ordered without a fault for each handover, so they are refused. So are sockets between members, which Cardano and one Bitcoin workload need.

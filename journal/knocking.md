# Knocking at an agent's address

**Partly replaced:** the leader still knocks, but [a cluster's patience](patience.md) now decides when it fails.

## The problem

The leader judged a host by its link alone. A proxy that [closed the link](bugs/proxy-that-closes-a-link-gets-its-host-fenced.md) looked like a killed agent, and one that
[stalled](bugs/status-in-a-cut-from-the-only-host-fails-its-clusters.md) like a power loss. Both cost callers' clusters, which cannot run again. But the manual promises that a death is reported in 3 s or 10 s.

## Options

| option | outcome |
|---|---|
| Give every closed link 10 s, and every only host ten minutes | It breaks both promises for the commonest fault, a killed agent. |
| Report a failure, and take it back if the host returns | A failure is final, and callers act on it. |
| Only connect to the agent's port | The kernel accepts for a stopped agent, and another program may have taken a dead one's port. |
| **Send a frame that only that life of the agent sends back** | Chosen. It uses the listener and the TLS that agents have for each other. |

## The rule

The leader knocks twice a second at each host that has clusters and is not heard. The better of the last two results counts.

| a knock finds | lease after a closed link | if no other host is heard, a caller's cluster then fails at |
|---|---|---|
| a refusal, or another program | 3 s | any request about it; or a drain, if the agent hung up |
| a connection, and no answer | 10 s | any request about it |
| no machine | 10 s | `wait` or an order; any request, if the agent hung up |
| the agent | 10 s | no request |

A knock never shortens a lease, so a farm whose controllers cannot reach its agents needs no change.

## When no host is heard

| what happens | what the farm does |
|---|---|
| The leader hears no host and no caller. | It may be the one that is cut off, so for up to ten minutes it fences no host and ends no [owner's](../docs/reference/api.md#owners) lease. Both go on within 5 s of a request. Commands and the Python client are heard while they wait, and so is any open request under `up`, or once a host has hung up. Otherwise one about a cluster gets 503 after 8 s, so that it is sent again. |
| Two or more hosts fall silent together, and none is left. | That may be a cut, whoever else is heard. So for up to ten minutes no host that has a caller's cluster is fenced, and no cluster's lease ends. Hosts that have hung up do not count, and one whose name a new agent asks for, as after a reboot, has only its 10 s. |
| A host is lost while no other is heard. | Its callers' clusters go on if it comes back with them. They fail after other hosts have been back for 5 s, or after ten minutes. A request about one fails it sooner, unless the agent answers the leader at its own address. If that is out of reach, only `wait` and orders do, `status` gets 409, and other reads 503. |

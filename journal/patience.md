# Waiting for a silent host, and for a leader

## The problem

The failure of a caller's cluster is final, so the leader tried to learn why a host was silent. By 0ff946fc it went by which addresses it could bind, which of its own
addresses led to each agent, whether hosts had fallen silent together, whether any caller was heard, and what each request was about. That was `solitude.rs`, `limbo.rs`
and five fields of a host. Each refinement was followed by a partition that it took for a power loss: [a local caller](bugs/cut-off-controller-with-a-local-caller-loses-every-cluster.md),
[a local agent](bugs/cut-off-leader-with-a-local-agent-loses-every-other-host.md), [an agent in a container](bugs/cut-off-leader-with-an-agent-in-a-container-loses-every-other-host.md),
and then [a leader in one](bugs/cut-off-leader-in-a-container-loses-every-other-host.md). The two cases send the same packets, which is none.

## Options

| option | outcome |
|---|---|
| Refine the guess again, as with boot ids | Cloned machines share those, and a partition between two machines would still be lost. 0ff946fc has the last such design. |
| Fail after 10 s always | It is predictable, but a switch that restarts costs every cluster. |
| Report a failure, and take it back | Callers act on a failure. |
| **Fail only on proof of death, or after a time that the user sets** | Chosen. A vanished machine's clusters fail after ten minutes in place of 10 s, unless the user asks for less. |

Proof is a link that closed while the agent was heard, and then a refusal at its address; or a new agent with its name. A refusal alone is no proof, since a firewall gives that too.
So an agent that dies while nobody leads costs its clusters' whole patience, unless it starts again.

The streams between a spread cluster's hosts gave up after 150 s, which would have been a second, hidden patience. A caller's cluster now adds its own to that.

### What was given up

A leader that heard nobody at all used to keep batches' episodes too. They now run again after 10 s, which costs time and one of 30 attempts. Keeping them needs a rule for
hosts that come back a moment apart, and that was the beginning of the old guesses.

## The two counts

Owners' leases stand still while no more than half of the hosts are heard. An owner that is dead [cannot be told](bugs/cut-that-widens-removes-a-living-owners-cluster.md) from one behind the partition, and a late removal is the lesser harm.

For takeovers the first idea was for the leader to store how many hosts it *hears*, and for a rival to count those that *ask*. But an agent of another version asks everywhere and is heard nowhere,
so two of those would make each controller look better than the other for ever. The leader therefore counts those that ask it too. That was found by reading, and the model has no such agents.

An agent pings before it dials, and never dials a controller whose ping fails, so every request of an agent names its host. It notices a quiet link up to a second later than the leader does.
So a rival probes a leader that hears nobody at once, and does not wait to be asked first.

## The model

`crates/farm/liveness/tests/partitions.rs` runs the real state machines with played agents. It has 2,240 cases for each of 5 s, 60 s and 11 minutes: each of 11 links is cut or not, up to the order of the hosts;
agents' links are direct or relayed; the leader starts again or not; agents are quick or slow. It takes 4 s. Three earlier rules are built into it, and each breaks a promise:

| rule | the promise that it breaks |
|---|---|
| A host that is heard shows that the network works (0ff946fc, with one address towards all agents). | No cluster fails within its patience. |
| A leader gives way if it misses most of the hosts that it has heard in its term (0ff946fc). | The lead goes to a controller that more agents ask. |
| A leader gives way if it misses half of its hosts. | The lead changes at most once. |

We first required that the lead go to whichever controller more hosts *could* reach. The model refuted that at once: a host that reaches both keeps its link, and asks nowhere else.
With one such host, one for the leader alone and two for the rival, it is two against two, and the lead stays.

## Commands

A command counted 60 s from its first failure. Some had a second loop around that, which asked for the token's grant, and Python guessed from how long a request had been in hand.
Now one loop pings each second from the first failure on, and gives up 60 s after the last answer. A farm that nobody can lead answers pings too, so it marks them.

At first a request which could never succeed, as behind a proxy that always breaks it, was [repeated until the user stopped it](bugs/request-that-always-fails-repeats-for-ever.md). It now has ten minutes, and the command prints the reason after 10 s. Agents keep the old bound, since the leader can give their work to another host.

A long `start --until` had to become resumable, or each cut would have begun it again for ever. The start is answered after 2 s, and a second request waits for the pause.

| for the second request | outcome |
|---|---|
| a numbered `resume` | It would undo another caller's pause. |
| `wait` with a time | It needs the right to read, which a token that may only submit lacks. |
| **a route of its own, which also keeps the cluster from running out unclaimed** | Chosen. A command that is killed still leaves no cluster whose id nobody has. |

The agent keeps the answers to its last 4,096 numbered releases. They do not move with a cluster, so a release that is repeated across a move says that the hold was lost, which is the safe answer.
A fault is still never sent twice, for the same reason: a move would forget that it had happened.

## What a tester found

The tester was a model that wrote none of this. It found and mended four bugs: [a late takeover](bugs/leader-cut-off-as-it-wakes-is-replaced-late.md),
[a request that never ended](bugs/request-that-always-fails-repeats-for-ever.md), [a fault or `exec` just after a cut](bugs/fault-or-exec-just-after-a-cut-exits-3.md),
and [a failed pytest test that still waited](bugs/interrupted-pytest-test-waits-for-a-silent-host.md).

These are the seconds from the cut of a leader until another leads, with three controllers and four agents on a crowded machine:

| the leader is cut off | 0ff946fc | 8f633113's rule | now |
|---|---|---|---|
| in a steady farm, 14 times | 7.2 to 8.1 | 7.1 to 8.1 | not measured |
| as its term begins, 14 times | 7.6 to 8.2 | 7.8 to 8.2 | not measured |
| as all controllers wake from 5 s, 10 times (now 24) | 8.1 to 9.3 | 8.0 to 10.1 | 7.0 to 8.3 |

The model of partitions missed the late takeover, since its agents join in the tick in which they ask, and it allows 30 s. It drives the controller's own state machines, but plays the loops around them.

For a request that keeps failing, a count of tries would also have ended long waits behind a proxy's time limit, and a minute would have ended a request that is lost twice, 61 s apart. So the bound is ten minutes, and waits have none.

The outside check allowed any caller's cluster to fail under any fault, so it could not have seen a return of the old losses. It now has the rule `outlasts_silence`.

These held:

- Three clusters on three hosts each went through a cut of one host for 170 s, with `resume`, `fork`, `wait` and `logs --follow` waiting. The log had each of its 300 lines. They went on about 50 s after the cut, when TCP next tried. No test in CI is that long.
- In three minutes of pauses, cuts and killed controllers, most of them 11 to 16 s long, none of 127 callers' clusters failed. No batch's episode needed more than two attempts.
- A partition of any length costs a batch's episode one of its 30 attempts, since no host that is not heard gets work. This is from reading.
- A start goes to another host if its own stalls. A move outlasts a stall of either host, and `fork`, `save` and `hold` outlast one that begins just before them.
- `rm` and a drain's deadline end the wait for a lost host, and `rm` ends a `start --until`. A fork and a saved cluster keep their source's patience.

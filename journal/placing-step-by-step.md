# A plan that is kept up to date step by step

**The problem.** Each report asked for a round of placing, and each round rebuilt the plan from every host, cluster and batch, under the lock that
heartbeats need. A tester of scale, a model, saw 478 of 1,000 healthy hosts fenced in 16 s. A round cost about 0.4 µs a host, 1 µs a cluster and 2.7 µs a batch.

**How it was measured.** `benches/mock_farm`: a real controller on its embedded store in a RAM disk, under agents that run no guests. So the figures are the
leader's ceiling. Both shared three cores of a machine whose load was 15 to 150. Each figure is one run of 10 to 60 s, so only large differences mean anything.

1,000 hosts of 32 cores, with 1,000,000 episodes of 10 to 200 s in 5,000 batches. The leader's time is the program's and the kernel's, heartbeats included.

| after | fenced | attempts lost | places full | verdicts/s | leader's cores | ms a verdict | status, p99 |
|---|---|---|---|---|---|---|---|
| nothing | 0 | 3,675 | 17% | under 1 | 0.93 | 6,300 | over 5 s |
| silence, 25343b9e | 0 | 7,739 | 11% | 0 | 0.88 | | over 5 s |
| the kept plan, 13e9d2b0 | 0 | 0 | 100% | 177 | 1.27 | 7.2 | 15 ms |
| 4d3dfd6c to c065c815 | 0 | 0 | 100% | 179 | 1.22 | 6.8 | 15 ms |
| the same for 60 s, at 523 MiB | 0 | 0 | 100% | 199 | 1.13 | 5.7 | 15 ms |

So hashing the clusters (4d3dfd6c) and storing each proven host once (737d5d3e) gained nothing that these runs can show, and were not measured apart.
The first row fenced nobody, probably because a leader that hears no host ends no lease.

| other loads | after | fenced | attempts lost | verdicts/s | ms a verdict | status, p99 |
|---|---|---|---|---|---|---|
| 100 hosts, 500 batches, 2 to 20 s | nothing | 19 | 2,003 | 47 | 16.4 | over 5 s |
| | the kept plan | 0 | 0 | 302 | 2.4 | 31 ms |
| | all | 0 | 0 | 300 | 3.2 | 3 ms |
| 1,000 hosts, episodes of no length | the kept plan | | 4,274 before it was stopped | no answer | | |
| | the first limit on launches | 0 | 0 | 990 | 2.1 | 676 ms |
| | the second | 0 | 0 | 988 | 2.1 | 454 ms |
| 100 hosts, episodes of no length | all | 0 | 0 | 798 | 2.2 | 740 ms |
| the first table's, with the leader starved to 0.3 cores | the first limit | 0 | 5,581 | 24 | | over 5 s |
| | the second | 0 | 210 | 18 | | over 5 s |

Runs of the first three versions had mocks that took their own delay for the leader's silence, which may overstate their lost attempts.

## The design

**Silence** (`hosts/leases.rs`). A tick counts against a host only if it came on time and no message of that host's was waiting for the lock. The delay is
measured, logged and exported. Placing, leases and housekeeping have left the task that accepts connections and commits. The cost: a leader that is late
for ever fences nobody.

**Changes are noticed by the maps.** The farm's hosts, batches and clusters note each key that is borrowed mutably. Marking changes by hand at some eighty
places would have missed one. In unit tests every round first compares the kept plan with one made from all clusters.

**A host is counted again whole.** Subtracting one part would drift in floating point, and cannot undo a maximum. It costs the host's own parts, and not the farm's.

**Room is a segment tree** (`crates/farm/placing`), with the most that any host below a node has free of each resource, and their least load. It gives the same
hosts, refusals and kept room as a look at every host, which a seeded test checks on 80,000 choices. In the simulation one ending takes 59, 79 and 120 steps on 20, 200 and 2,000 hosts.
Remembering that the farm is full for a demand was not built: with 5,000 kinds, the demand differs at each turn.

**The line of batches is kept too.** A round ends when all room is kept, so it mostly asks one or two. Of those that get nothing, the first eight that keep room and the
first eight others stay in line. The rest stand aside until they change. Each round also looks at eight batches in rotation, which covers whatever depends on the time or on others.
Shares among teams would be one more `Turns` above this one. A lease of a block of episodes would be one grant and one `take`, with a larger demand.

**Launches wait for the leader.** Nothing starts while 2,048 parts are starting or handing in results. A host counts for 16 at most, so it takes 128 stuck hosts to stop the farm.

## What failed

- Counting silence rightly was not enough. Agents hang up on a leader that is silent for 3 s, and a part that was being prepared is then lost.
- With cheap rounds and episodes that take no time, a farm of 32,000 places can have 128,000 results on their way. The leader ran out of descriptors.
- The first limit counted results, and the launches of the last 250 ms (3663641d). That still lets 8,000 a second into a leader that is slower, where they pile up as
  parts in preparation. It did as well as the second on free cores, and lost 27 times as many attempts on crowded ones. A limit must count work until it is done.
- Clusters were first in an ordered map, and a report of load marked each as changed. A profile put 30% of the leader's time there, and yet changing both hardly moved the total.

## What it costs

- Up to eight batches and four hosts, every round sees what it saw before. With more batches, one that waits for something that is not its own may learn of it late, by up to
  1.25 ms for each open batch. A trunk that waits for a second host can then lose that room to other batches.
- What is learnt of a kind's memory reaches four hosts a round, and any other with its next report.
- On a farm of 128 hosts or more, a first wave that waits for its files holds up other batches' launches meanwhile.

## What is left

- Some work still grows with the farm:
  - a host's first joining renumbers all;
  - a cluster that may have only some hosts, or that some are too small for, takes a look at each to keep its room, and so does one that has outgrown a host;
  - the tree skips little if neighbouring hosts are full of different things;
  - `Warmth::coming` walks all boots, `use_replica` and `share` a batch's waiting trunks, and a cancelled batch its clusters at each verdict. The mocks have no trunks, so none of these was measured.
- Batches and clusters still name each other and their hosts by strings. Only the room goes by numbers.
- Heartbeats, a verdict's cost, reads and leases of blocks have [an entry of their own](a-leaders-cost-for-each-verdict.md). Since ceb57ec7 the files of `controller/src/farm` are layers, with the state at the bottom.

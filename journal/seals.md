# Seals for generated code, and jumps for `rdtsc`

**RabbitMQ gained 1.14 and Galera 1.08. Nothing else gained more than the noise,** so [the aims for one core](cost-of-a-turn.md) are still missed. Figures are from an EPYC VM inside another, at a load of 60 to 170.
Both causes were found in those two examples' profiles, so they no longer stand for systems that were not tuned on.

## The roofline

Percent of `perf` samples at 60a10b8a, one run each. The last four columns are parts of the kernels' shares.

| | programs | guest kernel | host kernel | agent and command | host calls for the time | faults and ends of processes | traps of `rdtsc` and `cpuid` | `mprotect` |
|---|---|---|---|---|---|---|---|---|
| RabbitMQ | 51 | 15 | 28 | 6 | 10 | 5, without the ends | 0.5 | 5 |
| ZooKeeper | 62 | 10 | 22 | 7 | 4 | 4, likewise | 0.3 | 7 |
| Galera | 19 | 14 | 57 | 11 | 3 | 19, likewise | 7 | 3 |
| a kubeadm episode of the suite | 55 | 17 | 23 | 5 | 1 | 5 | 0.8 | 3 |

`perf` of a command misses the ends of processes, which are another 9% of Galera. The last row is from `perf -C`, and has them.

## Seals

A process with generated code [kept the trap on the counter](counter-for-the-kernel.md), and so made a host call at every step. We had argued that chance bytes in such code could not be explained.
**They need not be.** In three running RabbitMQ servers, 4 or 5 of 2,200 to 2,800 pages had a reader's bytes anywhere, and in three JVMs 0 to 2 of about 550.

So a page with none is *sealed*: write-protected on the host, in every mapping, since Erlang writes through a second one. A store breaks the seal and takes the right to run, and the next fetch searches the page again.
Neither puts the trap back. To run a page that has such bytes does, until the next try. Seals break wherever guards are lifted, so all that changes a mapping was covered already.

| option | why not |
|---|---|
| Seal all at once, and give up at the first store. | A JIT writes all through a boot. Argued only. |
| Trust no old seal, and search all at each try. | About 3 ms a try for Erlang by arithmetic, and each patch for a place brings a try. |
| Explain chance bytes by decoding from further back. | A function that follows data would fool it, and the price is a wrong clock. |

The wait between tries used to double for good. A process now has *credit*: it earns the host calls that it saves, or a sixteenth of those that it makes, and pays for tries and faults.
At first a broken seal cost nothing, and ZooKeeper lost 3%. It still loses about 1%: a young JVM has the counter only half of the time, and pays that much in faults.

`counter.c` puts a reader into sealed code in seven ways, and across two pages. With the rules for `write` and for neighbours taken out, both cases failed.

## Jumps

Each `rdtsc` of a program took a signal of about 3 µs, and MariaDB's were 4% of Galera's samples in the host's handler alone. The instruction has two bytes, and a jump five.

| design | commit | result |
|---|---|---|
| A short jump to the padding after the function, and a long one from there | 913ba3f0 | Nothing. **We had guessed** that the reader was a small function, and it was inlined in a large one. |
| Move the next instructions where the search finds no way into them, as for telltales. | | Not built: it cannot tell that of a function with a cold part or a switch. |
| **Put the stub where the jump's own byte at the next instruction is `int3`.** | b57034cb | Kept. It needs no search, and a branch to that instruction still works, at a signal each. |

It leaves a reader alone if the next instruction is too short or uses memory.

## What else was tried

| change | commit | result |
|---|---|---|
| The agent searches a file only once it is named twice. | afbf84ca | It was 1 to 2% of the samples of a short episode on a new agent. Kept. |
| Short keys for TCP's table, the next lapse and the next landing kept beside their trees, and a plain search of the first timers | 60f5e525 | Those lines had 1.5% of etcd's samples, and no race shows a gain. Kept. |
| A small program's peak of memory comes from its count of faults, with no listing. | aae74b97 | 4% fewer samples in a shell's loop. Reverted, since programs saw another figure. |
| Wake the process that a packet is for, and not the one that ran last. | | Not built. At most 0.1 of the busy database's 1.3 million switches look like such a detour, which is about 1% of its time. |
| Marks for the loader's 45 `cpuid`s | | Not built. One takes 8.5 µs here and a mark 2.8, so it might gain 2% on Galera, and less on a VM that is not nested. |

**Linux keeps the TLB of only six processes on a core.** In a bare ring, a load from each of 250 pages took 7 to 9 ns with up to six processes, and 29 with seven or eight, or 22 on huge pages.
But only a quarter of etcd's switches flush, so that is about 6% of a turn by arithmetic.

**The profile goes stale without changing a name.** A few edits to what the main loop inlines changed its shape, and the compiler dropped its counts in silence. etcd lost 3% in six races, until the profile was remade.

## The totals

Gains over 4f9a60a0 by `benches/interleave.py`: the median and the range. The later commit also has other work, so no figure is one change's alone, but for one race of RabbitMQ with seals only: 0.94 without, and 1.10 with.

| | races | 60a10b8a | cad9f01e | aim |
|---|---|---|---|---|
| RabbitMQ | 3 | 0.95 (0.88 to 0.97) | **1.08** (1.06 to 1.09) | 1.3 |
| Galera | 4 | 0.91 (0.87 to 0.95) | **0.98** (0.97 to 1.04) | 1.3 |
| ZooKeeper | 3 | 1.01 (1.00 to 1.03) | 1.00 (0.96 to 1.00) | 1.3 |
| Nomad | 3 | 1.09 (1.07 to 1.24) | 1.06 (0.92 to 1.09) | 1.3 |
| etcd | 3 | 1.17 (1.16 to 1.28) | 1.19 (1.17 to 1.24) | 1.7 |
| Sentinel | 6 | 1.07 (1.02 to 1.08) | 1.07 (1.01 to 1.15) | 1.7 |
| busy database | 1 | 1.27 | 1.25 | 1.7 |
| NATS | 3 | 1.10 (1.08 to 1.12) | 1.10 (1.08 to 1.11) | 1 |
| leases | 5 | 1.04 (0.94 to 1.04) | 0.96 (0.93 to 1.05) | 1 |
| a shell's loop of 2,000 processes | 3 | 0.89 (0.82 to 0.94) | 0.93 (0.85 to 0.96) | |

What is left of Galera's loss is probably that of the last row: each program's pages are now listed at its `exec` and its end, and its marks have wires.
In etcd, Sentinel, the database and kubeadm, switches take 8 to 17%, and no line of the guest kernel has 1%. We found no class of them that could go.

## Races and time-outs

By `benches/races.py`, with the builds taking turns on the same seeds. Each cell has the runs that showed a race, and then all their races.

| | runs | 4f9a60a0 | cad9f01e |
|---|---|---|---|
| C threads | 40 | 40, 299 | 38, 273 |
| C, one CPU | 40 | 22, 59 | 27, 60 |
| C processes | 40 | 40, 559 | 40, 609 |
| C `count++` | 200 | 155, 93,581 | 153, 116,490 |
| Go | 40 | 40, 3,881 | 40, 4,236 |
| Go, brief | 40 | 14, 2,932 | 16, 2,300 |
| **Java** | 200 | **187**, 430 | **167**, 398 |
| Python threads | 200 | 159, 62,642 | 158, 62,238 |
| Python processes | 40 | 40, 1,200 | 40, 1,107 |
| Python, brief | 40 | 12, 30 | 16, 46 |

The three rows of 200 were run again because their first 40 looked low: 33 and 27, 37 and 34, and 36 and 31. All three cases of time-outs passed 40 of 40 in both builds.

**Java's race shows in a tenth fewer runs, and the cause was not found.** In 200 more runs, on 100 of those seeds, 4f9a60a0 had 175, 60a10b8a 163 and cad9f01e 159. So most of that loss seems to be older than seals. [It was mended later](bugs/java-race-shows-less-often.md).

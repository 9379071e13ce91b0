# Two thousand members

**Problem.** A cluster had at most 250 members, and several costs grew with the square of their number. We found them by reading the code of a turn, a window, a stop and a fork for anything that visits each member.

| cost | was | is |
|---|---|---|
| who is due next | three scans of all seats in each turn | a tournament tree for each zone and each lane |
| routes | a byte for each pair, all written again at each fault of the network | a table of classes of members whose links are alike |
| zones' latencies | a link with its own dice for each pair | a number for each member, and a table of zones |
| what slow links hold | an entry for each pair that had ever talked | entries only while packets are on their way |
| a turn at a stop | it seated every member, so a fork took N² | it seats one |
| moving members between cores | a list of all the cluster's processes for each member | one list for all |
| a fork | a thread for each member | at most 64 |
| measuring memory | some member was always nearly due, which ended each window at its first tick | members are measured a ninth early |
| kept base runs | 256 members in all | 256 runs, within the caps on memory, processes and open files |

Each member still has all names in its `/etc/hosts`. That is a square, but a small one: a sleeping member took 0.8 MiB among 250 and 0.7 MiB among 1,000.

1,000 Serf agents ran their first 1.2 s in 63 s on six crowded cores, and replayed to the same digest in 62 s. At 0.3 s a fork took 22 s, a save 54 s, and a start from that 8 s. They were not run any further.

**The square in a fork.** The sandbox's init clears each member and its copy of the other's files, and it listed all the cluster's processes four times for that.
On a crowded machine a fork of 100 members took 0.4 s, and one of 1,000 took 18 to 20 s, of which three quarters of the samples were that listing. A save forks too.

The listing is what makes the audit safe, since a guest can start a process that the init is not told of. So no listing is kept for later. Members that wait for an audit now share one listing before their searches and one after.
Each still has the same steps in the same order, and its two listings are only further apart.

| seconds for a fork of sleeping members, three or more times each | 8 | 150 | 600 |
|---|---|---|---|
| two listings for each audit | 0.09 to 0.13 | 0.51 to 0.73 | 4.6 to 7.6 |
| shared by the audits that happen to wait together | 0.10 to 0.13 | 0.41 to 0.64 | 3.5 to 4.7 |
| **the same, and audits gather for 1 ms for each 250 processes** | 0.08 to 0.11 | 0.42 to 0.47 | 1.7 to 2.0 |

That is a debug build on six cores of a machine with a load of 70 to 100. **Wrong guess:** that 64 threads which copy members would fill each audit by themselves. They come a few at a time, and the listings stayed a third of the samples.
A small square remains, since at most those 64 share an audit. It did not show up to 600 members, and larger forks were not measured again.

**Trees, and not heaps.** A prototype had binary heaps whose keys packed the due time into 52 bits, which is only 52 days. A tree's indexes do not depend on its contents, so the agent can build one in a page that guests may be writing. It also tells who is first beside a given member, which each turn asks.
The window's own work for a turn, in a loop with no guests, went from 74 to 81 ns to 85 to 94 ns with 8 members, and from 1,130 ns to 120 ns with 250.

**Classes.** Two members are alike as senders if they share a zone, their sides of each partition, and their changed links. A lossy link from one member to all others thus makes a handful of classes. Past 255, the rest send through the agent, which is always correct.

**The page** grew from 300 KiB to 2 MiB, and is a real file with its blocks reserved. A cluster now reserves only the ranges that its size uses, so one of eight members takes no more disk than before.

**Admission.** A kind that was never seen counted as 32 MiB and 2 processes a member, where a node takes 71 MiB and 11, and `sleep` takes under 1 MiB. A large one now goes by what each member took in episodes of the same shape.
That is still a guess, so it only makes a batch's cluster wait. Clusters from `start` teach nothing, so on a new farm a second one of 1,000 members needs 32 GiB to be free. A refusal goes by what every member is sure to take.

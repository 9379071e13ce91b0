# A leader's cost for each verdict, and leases of blocks

**The problem.** With [the kept plan](placing-step-by-step.md), a leader gave 990 small verdicts a second where 5,000 are wanted, and a full farm cost it a core at 200.
A first pass reached 2,400, and [a second](#the-second-pass) 5,300, which is all that the load offers.

**The floor,** by estimate: four calls on sockets (30 µs), a folder and a file on a RAM disk (80 µs), JSON and hashes (20 µs), and three writes to the log with the plan (20 µs).
That is 0.15 ms, or under a core at 5,000 a second. The leader takes 0.6 ms, after 0.8 to 1.0 in the first pass.

## What was changed

A first profile of the full farm had 23% in waking threads, 14% in counting hosts' parts again, and 9% in comparing names.
The rates here are single runs of 10 s under 1,000 mocks, on four cores of a machine whose load was about 100. Most steps were not measured apart.

| step | why | verdicts/s |
|---|---|---|
| a small result rides the link, and is one object (7f8c6210) | It was a request and three files. | 990 to 2,300 |
| an inbox, and one call for a start (7d899655) | Links waited for the lock, and so did heartbeats. | |
| eight proven hosts at most (0fdf7338) | Nearly every start was one more write. | |
| count only the part that changed; rest nine times a round's length, up to 4 ms | Rounds ran back to back. Counting fell from 14% to about 1%. | |
| mocks report five times a second after a start, as agents do, and episodes take 1 to 11 s | The load was too kind. | 1,250 |
| one change of thread for a small write, not five (cf0de3e0), with the new log | Waking threads was 29%. | 2,460 and 3,690 |

**Heartbeats.** A link's task answers from what the leader last told it, and keeps only the latest report. A start is asked for again on the next link, and its agent does it once.
The run with a starved leader was not repeated.

**Reads** of batches, and of their live clusters, no longer wait for the store. A batch keeps its changes until they are committed, and a reader takes those back.
Reading the committed keys would parse up to 1,000 verdicts for each batch. A copy that is published after each commit could lag a stream that has already shown a verdict.
It caused [one bug](bugs/verdicts-end-before-their-batch-does.md). Reads still wait for the lock.

**A takeover** reads 256 open batches at once. **A temporary farm** has threads for its controller, and keeps small results in memory until its caller has them.

## Leases of blocks (986b7e2f, reverted)

A host gets eight plain episodes in one message, and holds up to sixteen beyond its cores. It starts one for each free core, reports no start and nothing early, hands in verdicts by eight
or every 200 ms, and gives back what has not begun when a small batch is sent to it. The leader still has a cluster, a key and an object for each episode.

| single runs on the EPYC below | the kept plan | leases |
|---|---|---|
| verdicts/s, 1,000 mocks, episodes of 1 to 11 s | 2,434 | 3,681 |
| the same, episodes of no length | 2,995 | 4,624 |
| the leader's peak in that, MiB | 320 | 811 |
| a batch's status in that, p99 | 69 ms | 165 ms |
| a new batch's verdict beside one of 6,400 on 100 mocks, p50 and p99 | 14 and 62 ms | 345 and 1,900 ms |
| tiny files a second, one real host | 485 | 494 |

**The kept plan stays.** Leases give half as much again, but only to a leader that is saturated, and kubeadm episodes on 1,000 hosts would give 600 a second. Real guests on one host gained 2%.
Newcomers wait far longer. And the prototype admits by cores alone: memory, idle episodes, trunks and spread clusters would all need a second placer in the agent.
Its gain may be mostly the reports that it leaves out. That was not separated, and reporting early only the young parts is the next thing to try.

## The figures after the first pass

One run each on 32 cores of an AMD EPYC, of 16f0117d before its last rebase, with the store on a RAM disk. Two or three ran at once on separate cores, the first on two and most on fifteen,
which the leader shared with its mocks. All have 5,000 batches, and but for the first, episodes of 1 to 11 s, which offer 5,300 verdicts a second.

| mocks | verdicts/s | ms each | places full | status and a page, p99, ms | MiB | |
|---|---|---|---|---|---|---|
| 1,000, 10 to 200 s, ten minutes | 304 | 3.7 | 100% | 14, 16 | 555 | none fenced, no attempt lost |
| 1,000, two minutes | 2,434 | 1.02 | 46% | 121, 117 | 658 | the same |
| 100, a tenth as long | 2,917 | 0.79 | 56% | 141, 112 | 326 | so 1,000 hosts cost 1.3 times as much |
| 1,000, on ext4 | 2,157 | 1.53 | 39% | 120, 132 | 560 | |
| 1,000, leader killed | 2,166 | 1.08 | 41% | 123, 124 | 697 | cost 4.1 s and 9 attempts |
| the same on SeaweedFS | 2,120 | 1.07 | 34% | 242, 294 | 787 | cost 5.0 s and 5 attempts |
| 1,000, a tenth fall silent | 2,500 | 0.95 | 49% | 104, 136 | 701 | 100 fenced; no slower, but the leader was the limit |

- The check that each episode has one verdict ran out of time in both of those runs that had it. It passed on 62,139 episodes with a killed leader and 150 mocks, and on 780 with 6 of 60 real agents killed.
- 1,000 real agents with 2,000 batches gave 242 a second, with status at 5 ms. None was fenced and no attempt lost, but **a killed leader cost 9.3 s.** The cause is not known; all shared 24 cores.
- 5,000 tiny files ran at 488, 485 and 482 a second, in turn with 335, 303 and 322 for 4f9a60a0: **1.5 times, where twice is wanted.** 100,000 had not ended when the run's time was over.
  One file took 47.0, 47.6 and 46.9 ms, beside 44.8, 45.9 and 50.3.

## Wrong guesses, and what that left

- Cheap rounds were to free the core that a full farm costs. It still takes 1.1. Before 16f0117d, a fifth of a lightly loaded leader's time was the listing of the log's folder after each commit,
  and that commit spaces only large ones. A fixed gap of 10 ms under steady writes should be tried.
- A saturated leader uses 2.5 of its 15 cores, and its profile is flat. The one lock, or the one task that hears and places, is the likely limit. A verdict still takes the lock about ten times.
- glibc's allocator has about 17%, and comparing names 5%.
- Of a tiny episode's CPU time, the sandbox's warden has 7% on one thread, and the command's and the agent's own threads 5% each. Which of them sets the pace on 32 cores is not known.

## The second pass

About a third of the leader's time is under the farm's lock, so at 0.25 ms a verdict that part allows 4,000 a second. Most of it is cache misses.

Single runs of 12 to 15 s on 32 cores of an EPYC, with 1,000 mocks. Rows 2 and 3 were on different hosts.

| step | episodes, s | verdicts/s | ms each | status, p99, ms |
|---|---|---|---|---|
| 1. before, from the table above | 1 to 11 | 2,434 | 1.02 | 121 |
| 2. one task takes every episode's steps under the lock; names are hashed; writes that no caller waits for gather for 10 ms (eb9111e4) | 1 to 11; 1 to 3 | 3,819; 4,686 | 0.83; 0.75 | 53; 37 |
| 3. early reports have only young parts (da451ae2), and packing rests (2d111137) | 1 to 7 | 4,035 | 0.84 | 44 |
| 3, with a thread of its own for that task (66315026, reverted) | 1 to 7 | 4,178 | 0.76 | 24 |
| 3, with mimalloc | 1 to 7 | **6,786** | 0.53 | 34 |

So step 3 gained nothing that these runs can show, though reports had been 23% of the time under the lock. The thread gained little, and a new batch waited three times as long.

**Every figure here for mimalloc is of Debian's 2.0.9, preloaded into the leader and the mocks.** The command now links version 3, which has not been run on a quiet machine. With episodes of 1 to 11 s:

| | verdicts/s | places full | status and a page, p99, ms | MiB | |
|---|---|---|---|---|---|
| two minutes | 5,328 | 99.8% | 10, 11 | 622 | 0.61 ms each |
| the leader is killed | 5,315 before | 99.8% | 13, 11 | 933 | It cost 5.4 s and 162 attempts. The first answer came after 4.7 s. Each of 402,232 episodes had one verdict. |
| a tenth fall silent | 5,319, then 4,795 | 99.8% | 9, 10 | 542 | They were fenced after 10.0 s, and cost their 3,200 attempts. Each of 352,229 had one verdict. |

- The smaller batches had ended by the time of the kill, so about a thousand were open, and not 5,000.
- 1,000 hosts cost 1.23 times as much for each verdict as 100 after step 2, and 1.27 after step 3.
- With 1,000 real agents after step 2, a killed leader's successor answered after 5.0 s and had every host after 5.8 s. The machine's host took a third of its CPU time meanwhile.
  The shortfall in verdicts came out as none. It compares two rates that this crowded machine sets, so the earlier 9.3 s may have been such noise too. The script now times the recovery itself.

**What mimalloc costs,** in debug builds: an idle agent has 3.0 MiB for 2.4, and 5.5 for 3.2 after some work. One tiny run has 6,100 page faults for 4,900, and 2% more CPU time.
After [reading large warp logs](bugs/agent-keeps-freed-memory.md), an agent settles at 37 to 40 MiB for 35. Lifting our limits on glibc's arenas gained nothing on crowded cores.

**Wrong guesses.** A first trial showed no gain from mimalloc, since conda-forge's build does not replace `malloc`. Only a profile showed that. And `top -H` seemed to show a main thread at 100%, which was the whole process.

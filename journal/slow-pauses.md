# Why spread clusters paused for long

## The problem

The spread profile's pause p99 was two messages' delay, and 300 spread clusters on one machine had 3 to 11 ms. Neither had been traced.
The earlier delayed links were a patch that was lost. `benches/cross_host.py --delay-us` now routes loopback through a TUN device, whose
reader holds each packet. It works with any build, and our kernel has no netem.

## Pauses of two messages

We logged every message, window and pause of 600 steps at a one-way delay of 5 ms. Of 536 pauses, 417 waited for no message, 111 for one and 8 for more,
or for one and a busy core. The ones that waited for two were of two kinds:

- **After a stop.** The holder sent grants, collected votes, and then sent the token. Each member's exit is a stop, so these were most of the slow ones, and
  they alone put the p99 of a short run at two delays. In the whole profile they are 7 warps in 10,000. So the old figure was partly an effect of short runs.
- **Behind an errand.** The token could not leave while one was out, so the next host got a grant. Its vote came back, and only then did the token go.
  That also made most of the 111: a host with a grant cannot warp by itself.

Now a stop is a round, and the token leaves regardless. We weighed three ways to deal with the errand's answer, all only argued. Sent to every host, it
wakes two more agents each time. Forwarded after the token, it may chase it round a ring for ever. So it is dropped, and the next holder asks again.
That holder's message can overtake the errand, so news is numbered. A stop still waits for every errand, which keeps the model's rule that no member runs during one.

The model passed 100,000 random runs with the new rules. Stops as rounds took its largest scenario to 3.1 million states, and we kept its budget.

## Pauses behind a neighbour

With five profiles on four cores the p99 was 2 to 3 ms with almost no delay. Two spinning programs on one core of our kernel swap every 4 ms whatever
slices they ask for, since Linux chooses again only at a tick or a wake-up. And a thread that has just run is not eligible, so a part's thread or member lost
the core at a hand-off. A third program that only woke every 200 µs cut the swaps to 270 µs, which gave the idea of nudges.

The profile at a one-way delay of 50 µs, 400 steps, on four cores of an idle 32-vCPU EPYC VM. Three runs each, with each rule behind a switch in a build that was not kept:

| | p99 in µs, four clusters | five clusters | charged time for each real second, four |
|---|---|---|---|
| as before | 360, 393, 426 | 1,966, 2,359, 2,884 | 0.81, 0.81, 0.81 |
| a part that shares a core takes one that is freed | 426, 426, 393 | 3,670, 3,670, 3,146 | 0.83, 0.82, 0.82 |
| and a thread of its own nudges every 150 µs | 786, 918, 786 | 2,621, 2,359, 2,621 | 0.78, 0.79, 0.78 |
| or the part's thread nudges | 655, 459, 492 | 2,621, 2,884, 3,408 | 0.81, 0.81, 0.81 |
| **that, as `SCHED_FIFO`** | 360, 393, 393 | 492, 721, 655 | 0.82, 0.82, 0.81 |

We wanted a way that needs no privilege, and found none. Nudging threads that never stop gave 721 µs in one noisy run, and took 16% of the speed.
Demoting long bursts needs the same privilege to undo.

## The crowd

A scheduler trace of 47 clusters on five cores put nearly all long waits in the second of boots and the second and a half of ends. Parts queued on their pinned cores behind
booting guests and other parts, while the cores were 40% idle. 300 clusters on the idle VM, for only 10 s so that boots weigh more, p99 in ms:

| | | | |
|---|---|---|---|
| as before | 3.1 | 6.3 | 5.8 |
| parts never move | 4.7 | 11.5 | 3.1 |
| nudges and `SCHED_FIFO` | 10.5 | 7.3 | 9.4 |
| and short slices for members that have booted | 6.3 | 7.9 | 5.2 |
| and ending parts as `SCHED_IDLE` | 6.8 | 7.3 | 4.7 |
| **not that, but a sleeping part wakes on any core** | 2.4 | 2.6 | 2.4 |

**Wrong guesses.** Moving between cores was not the cause. Tear-down at the idle priority gained nothing. And `SCHED_FIFO` alone made the crowd worse: by a later trace,
members then wait behind other parts' threads. The VM's own cores also waited 8 to 29 s in all for their host in each set of eight runs, against half a second in the profile's.

## The result

6d37150 against 596ea74, in turn, three runs each on an idle 32-vCPU EPYC VM. The profile rows are `cross_host.py --delay-us D profile --steps 1000 --clusters 5`
on five cores and one more for the delay, with five such sets running at once. The VM's cores waited for their host for 111, 218 and 13 s in the new build's runs,
and 250, 13 and 5 s in the old one's. Pauses are the top of a bucket, so up to an eighth high.

| | 596ea74 | 6d37150 | target |
|---|---|---|---|
| share of unspread speed at a one-way delay of 1 ms, two sets a run | 54, 57, 46, 65, 53, 55% | 84, 85, 56, 103, 78, 91% | 90%, missed |
| the same by charged time for each real second, which drifts less | 55, 57, 60, 60, 60, 57% | 86, 86, 70, 93, 88, 90% | |
| pause p99 in ms, at a delay of 0.05 ms | 7.9, 4.2, 4.2 | 0.72, 0.66, 0.49 | 1, met |
| 0.25 ms | 7.3, 4.2, 4.2 | 1.31, 0.59, 0.66 | 1, met in two of three |
| 1 ms | 10.5, 8.4, 5.2, 5.2, 5.2, 5.2 | 2.10, 2.36, 1.57, 1.31, 1.44, 1.31 | 1.5, met in three of six |
| 1 ms, on four cores, 800 steps | 11.5, 7.3, 6.3 | 2.36, 2.62, 1.44 | 1.5, met in one of three |
| 10 ms, one cluster, 1,200 steps | 21.0, 14.7, 10.5 | 12.6, 10.5, 10.5 | 10.5, met in two of three |
| `crowd --with-boots`, 60 s | not reached in time, 0.59, 0.66 | 0.85, 0.49, 0.66 | 1, met |

The crowd is level with 596ea74, which met the target here too, and its median pause is longer: 213 to 229 µs against 164. The earlier 3 to 11 ms came from runs
of 12 to 15 s. No 60 s run of the build before these changes was made, so how much they did for that row is not known.

**What is left of the speed.** Each step's job must cross once, which is 1 ms in about 20. Bursts that overlap cost a message at every 4 ms tick. A trace of
four clusters on four cores, with a debug build, had the cores 8% idle and 6% in parts' threads. Every figure is for an agent that is root.

## On sixty machines

[The earlier figures](earlier-figures.md#the-farm) have the runs. The median episode's p99 fell from 7.3 to 2.4 ms and its median pause from 1.1 ms to 0.16. But a spread profile kept only 53% of its
speed, where five clusters on five cores of one machine keep about 85%. We had expected the same figure in both.

That test lets any part use any of the five cores. On a farm a part can use only its own host's, and the 20 parts of a host become busy by chance: five are on average, so often more
are while another host idles. With 120 clusters in place of 300 the share was 76% of the full farm's unspread speed, which fits that, though a half-empty VM is also faster. The tunnels
between the machines used the same cores. We did not trace a host there, so the shares of these causes are not known.

Fewer clusters on each core would mend the share and lose throughput. A cluster that fits one host is best not spread, and by default it is not.

## A core for each part

We timed each stage of every pause in `cross_host.py beats`, on four cores, with each rule behind a switch in a debug build that was not kept.

- **Moves.** A part that wakes on any core must bring its members, in the pause. That was 52 to 66% of pauses with four or five clusters at once, at about 110 µs each and 2 to 3 ms at p99. With one cluster it was still a fifth. Waking on the last core made that 12 to 24%, and none.
- **Other parts.** With several clusters, a member took 215 to 470 µs to start at p90, and about 50 with one. So a part is now admitted with as much of a core as its whole cluster uses.
- **A part that never slept.** Beside spinning programs, about one part in forty took 2 to 3 ms in nearly all its pauses. Its members were preempted a quarter as often as others', so its thread was not urgent.
  By our reading it waited so long for its core that each message had come already, and only a sleep made it urgent. Now a pause that crossed hosts does. We did not trace it again afterwards.
- **The hypervisor.** It took 0 to 50% of our cores' time, changing by the second. From about 5% on, nearly every build and rule had a p99 of milliseconds, mostly before the message was read. Look at `steal` in `/proc/stat` before any such figure.

Not kept: a cached list of the processes to move saved some 30 µs a move. Never moving in a pause, and never waiting awake, showed no gain through the noise.

Each cell is the median cluster's p99 in µs, of eight, and then the time stolen. The builds took turns.

| | before | after |
|---|---|---|
| debug builds, without the third rule | 3,277 (14%), 1,376 (6%), 3,146 (8%), 819 (1%), 623, 721 (0%) | 3,539 (17%), 410 (3%), 377 (2%), 197, 139, 180 (0%) |
| a spinning program on each core: 2e82ad86 in release, against a debug build | 984, 885, 885 (0%) | 410, 279, 295 (0%) |

In the second row 6 of 24 clusters were over 1 ms before, and 3 after, one of them at 3.7 ms. We did not trace those.

**Cost.** A quarter as many busy clusters at spread 4 run at once. The first row's batches took 1.0 to 1.2 times as long with nothing stolen, and the second's 2.1 times. Four short profiles took 26 and 28 s, against 13 and 10.
Sixty hosts of five cores now hold 75 such clusters, and still all 300 that are paced or unspread. Neither that farm nor the crowd of 300 was run again. A crowd of 14 read 9.4 and 3.7 ms, against 14.7 and 6.8, with 7 to 21% stolen.

## What a spread part does for its core

A part whose peers have lately answered within 500 µs waits for them awake, as long as nothing else wants its core.

Its thread shares its core as follows.

Linux shares a core out in slices that end at its ticks, up to 4 ms apart, so any hand-off could wait that long for another cluster's guest.
Four things keep that out of a spread cluster's pauses:

- **Each part is admitted with as much of a core as its whole cluster uses.** So a batch's busy cluster on four hosts takes four cores. One from `start` may never end, and counts only for what it uses.
- **Once it has waited for a peer, the part's thread takes its core whenever it is woken.** It runs as `SCHED_FIFO` 1 if the agent is root or has an `RLIMIT_RTPRIO`
  of 1, as the systemd unit does. Without that it often loses, and a host with more busy parts than cores has pauses of 2 to 4 ms at p99.
  It gives the right up at a stop, a fork and the end, while it waits awake, and after 100 to 200 ms with no such wait. Guests never have it.
- **Members that have booted ask for the shortest slice,** which puts them first in the queue from Linux 6.12 on.
- **The thread wakes every 150 µs until the member that ends a pause has started,** which has Linux choose again.

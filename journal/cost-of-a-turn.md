# What a turn, a call and a packet cost

**The aim** was 1.7 times 4f9a60a0's speed on one core for etcd, Sentinel and the busy database, and 1.5 for kubeadm. **It was missed.** Figures are from an EPYC VM inside another, at a load of 50 to 130.
Races are by `benches/interleave.py`, where like builds differ by about 0.02.

## The roofline

By `perf record -e cpu-clock`, one run each, after the changes below. The last column is what an engine that cost nothing would still gain.

| percent | programs | guest kernel | host kernel, for guests | agent and command | ceiling |
|---|---|---|---|---|---|
| etcd | 51 | 24 | 20 | 5 | 2.0 |
| Sentinel | 38 | 24 | 26 | 13 | 2.6 |
| busy database | 42 | 22 | 30 | 6 | 2.4 |

For 1.7, etcd would have to lose two thirds of all that is not its own. The host's switches alone are 13 of those 49 points, at 330,000 turns, and [exact timers need those turns](twice-as-fast.md).

The VM has no counters, so an etcd member was single-stepped with free computing, and the kernel's operands were decoded. These are medians of 11 to 630 each, with a profile, and leave out the program's own memory.

| | instructions | code: lines, pages | data: lines, pages |
|---|---|---|---|
| a clock reading, with no check | 51 | 4, 1 | 4, 2 |
| an `epoll_pwait` that does not wait | 790 | 97, 15 | 77, 17 |
| a `read` | 1,330 | 117, 17 | 105, 22 |
| a short sleep, with no hand-off | 2,340 | 233, 28 | 115, 22 |
| a `write`, which mostly sends a packet | 4,730 | 367, 31 | 196, 37 |
| a hand-off, from the last call to the next turn's first instruction | 5,440 | 467, 47 | 243, 46 |
| a whole turn | 24,100 | 573, 52 | 275, 54 |

About 500 instructions are common to all calls, and 80 of them save and restore registers. Packed with no gaps, a turn's lines would fill 14 pages, where they lie on 106.
**We guessed that those pages were the cost.** But huge pages, which beat any such packing, gained 2% at best. So statics and functions were not ordered further.

## What each change gained by itself

| change | commit | gain |
|---|---|---|
| [The kernel reads the host's counter.](counter-for-the-kernel.md) | d4cd8fd7 | etcd 1.42, Sentinel 1.36, pgbench 1.13 |
| A signal wakes only its own process from a `signalfd`. | ac1a73e6 | busy database 1.32, in one race |
| A profile that applies | | etcd and Sentinel 1.07 |
| [A short way for a lone thread](policy-crate.md#the-run-queue-followed) | 00b8141f | etcd 1.02 and 1.05, Sentinel 0.98 and 1.03, in two series |
| A cheaper mark for `rdtsc` | 30bfadf8 | not raced; about 0.5% of kubeadm by its profile |
| A group's memory is added up with no set of its unshared pages. | efd6acab | not raced; 0.9% of kubeadm's samples |

**The `signalfd` was found in a trace of switches, and not in a profile.** Six of PostgreSQL's processes ran one after another for 7 µs each, again and again. All such descriptors shared one queue,
so each latch woke every process of the server, and each wake was a switch on the host. A profile shows only that switches are dear. The shared queue was also unlike Linux, for an epoll that a child inherits.

### The profile was void

A new dependency of a small crate changed every symbol of the kernel, and no function had its counts any more. Nothing said so. The build now gives the compiler names that depend on no version of ours and on no other crate (ae8fdeb3).

## What lost

| design | commit | result |
|---|---|---|
| A turn is left to the process whose timer is next, so that the last one need not wake only to wake it. | 2315bb50 | A kubeadm episode had 1.72 million switches for 2.03 million, and ran at 1.00 in two races. Helm ran at 1.00, and the busy database at 0.96 in one, probably since a packet often comes first. [It came back later.](fewer-switches.md) |
| Huge pages for the kernel's code and the first 4 MB of its heap | b4fd26e5 | etcd 1.02 and Sentinel 0.96, for 4 MB a member. Asking again every 250 ms lost 8% on etcd. |
| A process yields, and does not sleep, if the other gave the baton straight back last time. | 60081458 | A tenth fewer futex calls in the busy database, which ran at 1.00. pgbench and Helm ran at 0.98. |
| The agent's own search for telltales runs at the lowest priority. | 9ee7b55d | It took the same 1% of Sentinel. |

## Where that leaves it

These are release builds against 4f9a60a0, so they include the counted places that came at the same time. Each cell has the number of races, and their median and range. The last four systems were not tuned on.

| | fd7ca5d4 | efeb48b4, with the profile made again |
|---|---|---|
| etcd | 2: 1.15 (1.12 to 1.19) | 4: 1.19 (1.13 to 1.28) |
| Sentinel | 8: 1.08 (1.05 to 1.13) | 8: 1.13 (1.06 to 1.18) |
| busy database | 1: 1.43 | 3: 1.39 (1.38 to 1.42) |
| pgbench | 3: 1.20 (1.11 to 1.20) | 3: 1.15 (1.12 to 1.20) |
| an episode of the kubeadm suite, importing its images on both sides | 2: 1.12 (1.11 to 1.12) | 1: 1.12 |
| Nomad | | 3: 1.12 (1.07 to 1.16) |
| ZooKeeper | 1: 1.00 | 3: 1.02 (0.99 to 1.03) |
| Galera | | 3: 0.93 (0.92 to 0.94) |
| RabbitMQ | 1: 0.95 | 3: 0.93 (0.93 to 0.95) |

**Two examples are still slower than at 4f9a60a0.** Each was then profiled once on each side, and nothing was tuned. The runs were at different moments on a crowded machine, so only their shares compare.

| percent of samples, at 4f9a60a0 and now | RabbitMQ | Galera |
|---|---|---|
| (samples) | 13,535 and 11,591 | 2,904 and 2,871 |
| the host's `clock_gettime` | 1.9 and 3.3 | 1.1 and 1.9 |
| the host's entry and seccomp filter, for all calls | 3.1 and 5.2 | 1.7 and 2.5 |
| the host's `pagemap` | 0.3 and 0.7 | 0.5 and 1.1 |

**The largest cause found is the host call for the time** that [each step](every-step-is-timed.md) makes while the counter traps. Erlang generates its code, so it keeps the trap, and RabbitMQ had 0.93 at 83765b94 too.
These rows explain 4 of RabbitMQ's 7 points, without the guest kernel's side of the call. They explain only 2 of Galera's, on 15 to 73 samples a cell, and **the rest of its loss was not found.**
Over half of Galera's samples are in the host's kernel on both sides, and under a fifth in its programs.

What is left is flat: no function of the guest kernel has 2%. About a tenth of Sentinel is starting and ending a farm. A program that generates its code still makes a host call at each step.

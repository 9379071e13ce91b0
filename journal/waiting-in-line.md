# Waiting in line, and a second look at a turn's cost

**Problem.** At 82a61bc etcd ran 1.07 times as fast as at 596ea74, Sentinel 1.14 and requests in a row 1.74, where 1.3, 1.4 and 2 were the aims.
[Huge pages and one host process](cheaper-turns.md) had lost. So this began by counting.

## What a turn was

One run each of 82a61bc, on a 32-vCPU EPYC VM with Linux 7.3. It has no performance counters, so the counts are from tracepoints and a kernel that counted.

| | etcd | Sentinel | requests |
|---|---|---|---|
| samples: programs, host kernel in guests, guest kernel | 45, 28, 24% | 37, 33, 22% | 1, 65, 30% |
| turns | 336,000 | 65,000 | 200,000 |
| of those, turns that ran no program | 4% | 10% | |
| host calls: futex; the clock | 683,000; 1,460,000 | | 401,000; 634,000 |
| samples at effects; at other steps | 199,000; 333,000 | 105,000; 38,000 | |
| calls that came by signal | under 16,000 of 3 million | | |

So a hand-off already made no host call but a wake, a wait and two readings of the clock. Timers were armed and MSRs written under 10,000 times in all. A bare ring of processes took 3.8 µs a
hand-off whatever its slice or policy. The guest kernel's samples lay on 152 pages of code, and its thirty busiest instructions had a quarter of them.

## Waiting in line

An earlier trial had found `sched_yield` slower than a futex, and it was dropped. But that had every process yield. Linux runs those that yield in turn, so **a yield is a hand-off in one call when the
order is right:** 1.5 µs in a bare ring of two or of six, against 3.0 and 3.8. Real orders are irregular, but a member knows how many others are due before it. In a trace of etcd,
one that had a single member before it was indeed next but one in 97% of cases. Replaying 60,000 turns of the traces among bare processes gave these µs a turn:

| yields if at most so many are due first | never | 1 | 2 | 3 | 4 |
|---|---|---|---|---|---|
| etcd, two runs | 4.59, 4.47 | 4.06, 4.08 | 3.95, 3.75 | **3.76, 3.73** | 4.17, 3.87 |
| Sentinel | 4.74 | 4.36 | 4.12 | **3.85** | 4.84 |

Two processes of one member that answer each other pass the baton in the same way.

**The trap.** On this kernel a yield forfeits the rest of a slice. Beside a hog of the same session, requests with unguarded yields covered 3.5 of their 56 s in 14 s, where sleeping
members finished in 4. So the cluster counts the time that it is seen to wait for its core, and stops yielding above a twentieth. A first guard stopped after every loss, for twenty times as long.
That gave up 4 to 15% at a load of 50, since one stall now and then is usual, and it became a leaky bucket. A guard that asked only whether stalls came right after yields was dropped on paper: a niced rival would pass it, and take most of the core.
So a core that is really shared gains nothing from this. Older kernels order yields differently, and none was tried. There a vain wait counts as lost time too.

## Fewer readings of the clock

`rdtsc` traps, so a reading is a host call of about 0.4 µs. No cheaper clock could be had without widening the sandbox.

- Seven hand-offs in eight are no longer timed, unless they end in a warp, whose pause is reported. The member takes its predecessor's last reading and adds the usual length.
  **A bug at first:** the timed ones also read the CPU clock, so the usual length was a microsecond too long, and a round trip through two pipes read 3.1 µs where it had read 4.5 to 5.4.
- Redis opens, reads and closes `/proc/self/stat` ten times a second, and the opening and closing were half of Sentinel's samples. Nobody can notice either.
- Go's monitor made 24 calls by sleeping, and then earned a sample that was meant for a loop that times its calls.

## The rest

- **The profile had the main loop as cold code.** LLVM caps the count of a loop with no exit, so the function with the most samples lay among the unlikely ones. Its body is now a function.
- `xsave` and `xrstor` had 1.8% of etcd's samples. They are skipped when the CPU says that only the XMM registers are in use.
- Stacks are switched by jumps, timers are in a sorted list, and small blocks have free lists.
- A connection that was opening made its member wake for every acknowledgement, and Sentinel dials its dead master for eight minutes. Turns for nothing but an acknowledgement fell from 4,900 to 1,900, and in etcd from 8,900 to 7,900.

## Each lever's gain

One build of 82a61bc with all these changes had a switch for each, so that all shared one profile. They raced 82a61bc by `interleave.py`, on an idle core of a VM at a load of 100.
Figures are median gains, and differences under 0.03 mean little. *Pipes* is 100,000 round trips between two processes of one member.

| | etcd | Sentinel | requests | pipes |
|---|---|---|---|---|
| rounds | 2 | 7 | 5 | 5 |
| everything | **1.13** | **1.13** | **1.47** | **1.61** |
| without members' waiting in line | 1.08 | 1.08 | 1.09 | |
| without the baton's yield, and with its hand-offs timed | | | | 1.04 |
| with every hand-off timed; with the old samples | 1.11 with both | 1.12; 1.10 | 1.39 | |
| with `xsave`; with no free lists | 1.09 with both | 1.11; 1.10 | | |

With free computing, the digests of etcd and Sentinel stayed those of 82a61bc, on one host and on three.

## The totals

These are release builds, raced in the same way on two cores, with the load falling from 100 to 34. aafba9e also has the other changes of its release, and a profile trained on it.

| gain over 596ea74 | races | 82a61bc | aafba9e | aim |
|---|---|---|---|---|
| etcd | 6 | 1.06 | **1.12** (1.04 to 1.15) | 1.3 |
| Sentinel | 8 | 1.14 | **1.19** (1.15 to 1.22) | 1.4 |
| requests | 4 | 1.93 | **2.69** (2.66 to 2.74) | 2 |
| leases | 12 | 0.91 | **0.87** (0.79 to 1.23) | 1 |

Two more series gave 1.12 and 1.16 for etcd, and others gave 1.15 to 1.18 for Sentinel and 0.80 to 0.84 for leases. These gains over 82a61bc are smaller than the table above promised.
In one race of both, the build with the switches had 1.25 on Sentinel and aafba9e 1.15, and on etcd both had 1.16. That points at a fixed cost of under 0.1 s. A new farm's search of programs for
instructions that cannot be trapped was about 2% of leases' samples, and the rest was not traced.

## What lost

| idea | result |
|---|---|
| Prefetching the busy statics, all that they point at, and a woken thread's state and stacks (707eb07) | A chain of 64 cold pages fell from 20 to 6 ns a step, so 4% was expected. With it, against without: etcd 1.07 and 1.10, Sentinel 1.10 and 1.12, requests 1.25 and 1.38. The samples moved to the prefetches. |
| A cache of the last connections, in front of TCP's tree | Its file kept its share of the samples, since checking a guess touches the same cold connection. Not committed. |
| Hot and cold blocks in sections of their own | Sentinel 1.00 in 16 races, and etcd 0.98 to 1.04 in six. Less inlining changed nothing either. Not committed. |
| A 100 ms slice, or `SCHED_IDLE` | 3.8 µs a hand-off, as before. |

Not built: a path for short sleeps that skips the scheduler. etcd makes 1.2 million, so by arithmetic it could gain 2%, and it would repeat the scheduler's rules.

## When a member waits in line

A member with at most three others due before it *waits in line*: it yields the core and stays in the host's queue, which costs under half
of sleeping and being woken. A yield gives the core to any other work that wants it, so members only sleep while their cluster has lately lost
more than a twentieth of its time that way. A process also stops waiting in line while that has mostly been vain.
A member that is due for a timer leaves its next turn to the process whose timer that is.

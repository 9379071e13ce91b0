# Every step is checked against the host's clock

This replaces the sampling of [short work](short-work.md#which-steps-to-sample). [The manual](../docs/internals/time.md#computing-is-charged) has the rules.

## The problem

[A rare job read as no time](bugs/rare-job-reads-as-no-time.md). Sampling guessed from a process's past which steps would end long bursts, and any such guess
has a history that fools it. A program has to be told the time at once, and nothing is rolled back. So each step must learn whether much time has passed since the last.

## The options

Speeds are against 4f9a60a0, as medians of three races in `benches/interleave.py`, on a nested EPYC VM at a load of about 60. The episodes have eight members and nine minutes.
The kernel's profile was not remade.

| design | commit | etcd | Sentinel | what it leaves |
|---|---|---|---|---|
| a whole sample at every step | 702e618d | 0.68 | 0.69 | |
| **the host's clock against a deadline at every step, and a sample only past it** | f95b8635 | **0.72** | **0.74** | |
| the same, at readings only | 07800264 | 0.76 | 0.84 | Work before a write or a sleep reads as nothing. |
| the deadline, by an untrapped `rdtsc` | 5368ba62 | 0.94 | 0.99 | Programs can read the host's clock. It was built only as a ceiling. |

An earlier race, at half that load, gave the chosen one 0.65 and 0.73. Kubernetes has far fewer steps for its work: `helm.toml` ran at 0.95 (0.94 and 0.96).
etcd's recording grew from 2.2 to 2.5 MB, since a step that meets the deadline logs nothing.

**We guessed 0.8, from ten million steps and 200 ns a call.** Under syscall user dispatch and the sandbox's filter the call takes half as long again, and the program's own code was slower after it.
A profile showed no one place to mend: of 6 s more, half were in the host's kernel, and the rest was shared by ours and by etcd, partly as the noise between two cores.

These were timed in a plain C program, and not built:

| idea | measured | why not |
|---|---|---|
| A periodic signal sets a flag, and only then does a step ask. | A loop is 1.9 to 2.3 times as slow with a period of 50 µs, 1.35 to 1.38 at 100, 1.11 to 1.16 at 200, and 1.05 to 1.08 at 400. | At the same error it costs more. At 200 µs, jobs of 100 and 150 µs that read right before would not. And a parked process must not ring: arming and disarming take 9.4 µs, where etcd's turn takes 25. |
| Allow `clock_gettime` for any clock, so that seccomp's bitmap answers. | 250 ns a call, not 310. We estimate 4% on etcd. | A hostile guest could read the host's date. |
| `timer_gettime` on a distant timer, which needs no such rule. | 420 ns | slower |

And these were only argued. The host's own time page changes once a tick, which is the 4 ms that we had. A thread that keeps a shared word fresh fails in silence when it loses its core,
and on a full farm it would. Performance counters may be missing, and `rdpru` traps whenever `rdtsc` does.

**The way back** is the last row of the first table: lift the trap in a process that provably cannot reach an `rdtsc`, as [b197530 once did](reading-the-clock.md), and keep the host call for all others.
That has to be proved for stripped programs and for generated code, or a wrong clock is the price. [It was built](counter-for-the-kernel.md).

## Leaving the checks off the clock

A check costs ten times what a reading does on Linux, so it cannot be charged. Its cost is timed at each tick, and taken off for each step. Taking all of it off would let a wrong
estimate hide work, and would make a loop that waits on the clock fifteen times slower than real time. So a quarter of a lap always counts.

| | 4f9a60a0 | now |
|---|---|---|
| a loop that only reads the clock: a reading; real time for 0.5 s | 20 ns; 0.26 s | 100 ns; 2 s |
| recurring jobs of 0.1 to 1 ms in C and Go, over Linux's time | 1.00 to 1.01 | 0.99 to 1.02 |
| loops of `getppid`, `fstat`, `stat` and `poll`, over Linux's time | 0.95, 0.91, 0.77, 0.78 | 1.17, 1.14, 0.96, 1.13 |

## What is left

- A reading can be 54 µs behind. Less would take more charges, each of which is logged, and would put cold wake-ups on timers' readings. That was not tried.
- The first reading after a timer still leaves out 100 µs for waking up, which cannot be told from a job. Calls no longer do.
- Neither [the short job after a sleep](bugs/short-job-after-a-sleep-reads-short.md) nor [the task that beats its time-out](bugs/short-task-beats-its-time-out.md) is mended: the first read 73%, and 13 of 30 tasks
  were early. One is about warm caches, and the other needs a burst to be stopped, where this only measures it afterwards.
- On several hosts a busy member no longer puts its short charges off, so it may need more windows. Two that compute between calls, on two agents of one machine,
  took 1.5 and 1.7 s where they had taken 2.0 and 2.2. Over a real network that was not measured.

## What is charged, and what is left out

A program runs first and pays afterwards. The kernel measures the host's CPU time, its own work for the program included. Hand-offs, faults,
callers' copies and memory measurements are left out, and so are walks through hundreds of threads, mappings or names that Linux would not make. Where Linux is slower over a call, a typical difference is added: from 90 ns for the simplest
to 13 µs for removing a file, and at most 450 ns if the call fails.

What is counted and not yet on the clock is the process's *debt*. Once that reaches 50 µs, the running thread is charged it before its next call or
clock reading takes effect. During a charge the member is busy, its timers, packets and signals are served on time, and its other threads share
the CPU. A fault can fall inside one, so a crash can come between two writes that are 100 µs apart.

Every call and reading is checked against the host's clock. So work between two readings takes time, whatever came before it.
In a busy process a check reads the host's counter, once the program's own `rdtsc` instructions are out of its reach. Generated code is *sealed* for that: searched, and write-protected on the host.
In a process that changes its files' code, or keeps storing to code that it runs, a check is a host call of about 0.3 µs, which is left off the clock, up to three quarters of the time measured. So in a loop that only reads the clock, a reading then takes up to about 100 ns, and four times that in real time.

Idle time pays the smaller debt that is left when a process waits, and so does a sleep. That work is not on the clock, but it counts as CPU time and against
`cpu.max`, in steps of 0.5 ms. A thread that a timer or a packet wakes is not charged for a sibling whose CPU it takes. After a timer or a signal,
the first reading leaves out up to 100 µs for waking up. Only time that the CPUs have spare pays for a sleep's remainder or for waking up, and a twentieth of all time
counts as spare. So an overloaded member falls behind, as on Linux.

While hand-offs between members, or between two processes that answer each other, are quick, up to seven in eight are taken to last as long as the others did.

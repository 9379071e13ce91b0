# How a guest reads the clock

Since 911f6f1 the clock is [not the host's](time-model.md), and the trap is never lifted.

**Problem.** `rdtsc` shows real time, so the host must trap it. But the trap is for the whole process, so the guest kernel loses
the counter too, and each of its readings becomes a host call. A trace of one etcd leader showed 28,000 clock reads in 10 s
beside 10,000 other calls.

| option | a reading | etcd |
|---|---|---|
| plain Linux, for scale | 29 ns | |
| always trap, and call the host | 198 ns | 13.3, 13.4 s |
| lift the trap where no program can reach an `rdtsc` (b197530) | 23 ns | 10.3, 11.1 s |

Both were measured at 5c6ab46, with lifting switched off for the first: two runs each, all at once on separate cores of a
loaded 32-vCPU Xeon VM. Sentinel and leases gained nothing that could be measured. They make too few calls to repay the search.

Two more options were dropped on paper. Asking the host only every few readings, and counting up in between, gives a wrong
length to any computation that is timed by two readings. A time page that another thread keeps fresh burns a core.

**How the trap is lifted safely.** The bytes of `rdtsc` turn up by chance inside other instructions (39 times in glibc), and in
tables that OpenSSL keeps in its code, so they cannot simply be overwritten. Only a site that has trapped, or that decodes
straight on from one that has, is changed. A page with any other possible site loses the right to run, and running it puts the trap back.

**What failed.** The decoder does not know some of glibc's AVX-512 instructions. Every run-up to one chance match failed, a hot string
routine's page was hidden, and Redis searched its code again and again. Shorter run-ups are now tried next.

That was not the end of it. glibc has a real `rdtsc`, which only adaptive mutexes reach, on the same page as the plain mutex
routines. So Redis ran a hidden page, lost the counter and searched again, for the whole episode. Now, when a hidden page is run, the file's
unwind index is asked for the function over each site. A site that decodes straight on from its function's start is code, and is changed.
A table lies outside any function, and still puts the trap back. Sentinel fell from 2.06 to 1.70 s of CPU (medians of 10, side by side).

**The vDSO.** It first entered the kernel like any call. Serving it on the caller's stack (24e6631) took etcd from 11.0 and 11.3 s
to 10.8 and 11.6 s, which is noise, and Sentinel from 2.2 to 2.0 s.

## Timer slack

The first etcd episode made 2.2 million warps. Most came from Go's monitor thread. When a Go timer is due in under a millisecond the
poller sleeps for a whole one, and until it wakes the monitor sleeps 20 µs at a time. On Linux each of those sleeps lasts 70 µs, because of
the default timer slack. Exact timers made the loop go round three times as often as it would on a real machine.

Waits under 1 ms now get Linux's slack (22fa0f3), and longer ones stay exact. Warps fell from 1.4 to 1.9 million to about 1.0 million.
The one undisturbed run without slack took 12.0 s, against 10.3 and 11.1 s.

**Wrong guess.** Fewer sleeps were expected to mean far fewer hand-offs between members. They barely moved. A sleep whose timer is the
cluster's next costs no hand-off anyway, and each member has about 70 separate wake-ups a second whatever its monitor does.

## Bursts with no calls

A thread that makes no calls is stopped by a CPU-time timer, which is free while the guest sleeps but only as fine as the host's 4 ms tick. Meanwhile
the clock stands at the end of its 1 ms lease. An exact alarm was set only after such a tick, and dropped at the next idle spell. So every burst
lost time: loops that take 2.4, 4.8 and 9.6 ms on Linux read as 1.2, 2.7 and 7.6 ms. A thread that has once run long now keeps the exact alarm
for its next 16 sleeps (f1a6160), and those loops read 2.8, 5.9 and 11.7 ms beside Linux's 2.4, 5.1 and 10.1. A thread's first such burst can still read short.

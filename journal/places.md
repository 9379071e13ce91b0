# Preempting at a place named by state

**Partly replaced:** guards are now lifted in larger blocks, and [many legs end with no digest](large-programs.md#guards-cost-more-than-digests). Large programs mostly [count calls](counted-places.md), and most names [lay few guards](fewer-guards.md).

## The problem

At 596ea74 a burst could not be interrupted until it had run for 200 ms. So four Python threads never lost an unlocked update, where Linux
loses half; a 100 ms loop beat a 20 ms alarm every time; and at `throttle` 32 a 50 ms heartbeat stopped for 2.2 s. A loop that had to be
preempted got a [counter](time-model.md#stopping-a-loop-that-makes-no-calls), and the run booted again to have it from the start. Generated code
could take none, so a sort in Java was not replayable. And a burst that was half done could be seen, through `/proc/PID/cmdline` or a mapped
file, so runs that were called replayable differed.

Hosts may have no performance counters. An earlier trial had named a place by the thread's state instead, and found that only a digest of all
written pages is sound: registers alone matched too early at 62 to 99% of places in CPython. 7e53026 builds on that, and 1c8319e removed the counters.

Figures are from one shared 32-core EPYC (family 25) at a load of 40 to 200, where equal runs differ by up to two times. So they compare a run's
CPU time with its own cluster time where they can, since Lockstep's own work is the difference.

## Finding the written pages

| way | outcome |
|---|---|
| `userfaultfd` and `PAGEMAP_SCAN` | The trial's way. It needs Linux 6.7, gives each guest `pagemap` and `userfaultfd`, and costs 1.3 µs for each page. Not built again. |
| Soft-dirty bits | They need `pagemap` and `clear_refs` too, and this host's kernel is built without them. Not tried. |
| Hash all that is resident | Right anywhere, at about 0.5 ms for each 4 MiB at each place. It is what a process's first place gets. |
| **`mprotect`, lifted 64 KiB at a fault** | Kept. Guests could already make that call, and it works on any Linux. |

A fault and its `mprotect` took 13 µs in a plain C program, of which the call is 9, so lifting single pages would cost ten times what
`userfaultfd` does. With 64 KiB it is 0.8 µs a page when all are written. The call is timed and left off the clock, and so are 3 µs for the signal.
Guarding 256 MiB took 10 ms. The sandbox gained one thing, a timer on the monotonic clock, for runs of 100 µs; a guest could already wait by that clock.

Guards also tell which words a tight loop changes: for a moment, a fault copies its page. The trial needed a history of digests for that.

## Name every long burst, or only when something is due

Both were built. 8473749 names every long burst, and is 75 lines shorter. 4fb2669 went back. This is CPU time over cluster time, from the least of three
runs of `benches/computing.py`:

| program | alone: when due | alone: every | woken each 2 ms: when due | woken: every |
|---|---|---|---|---|
| C, registers only | 1.00 | 1.07 | 1.08 | 1.10 |
| C `qsort` | 1.01 | 1.13 | 1.15 | 1.15 |
| C, random stores in 256 MB | 1.01 | 1.25 | 1.21 | 1.24 |
| CPython loop | 1.00 | 1.07 | 1.05 | 1.06 |
| CPython JSON | 1.00 | 1.15 | 1.14 | 1.13 |
| Node JSON | 1.03 | 1.02 | 1.23 | 1.02 |
| Java sort | 1.09 | 1.15 | 1.16 | 1.14 |
| Java `TreeMap` | 1.14 | 1.18 | 1.22 | 1.22 |

The limit for a program that only computes is 5%, so naming every burst lost. A JVM is never alone: its compiler and its timers are due. Node's
woken figure looked like a fault, but in later runs both builds, and 596ea74 too, took from 2 to 4 s by the machine's load. Most replays took about as long as
their runs, and loops of one or two cycles up to three times as long.

Naming only when due leaves bursts half done, which is what made replays differ before. Two rules remove that:

- **Everything settles the burst:** any other task, timer or order of the member, and not only one that shares its memory. The old code listed who
  could see what, and missed three. So at most one burst is ever half done. The price is that two processes which both compute are named in turn.
- **The log gives a leg's end first.** The kernel holds its log back until a leg is settled, so a replay runs the whole leg at once and then pays. It
  never has a half-done burst, and a fork, a core file or the end of following need no code. Settling takes no step and no time, so a pause may cause it unseen.

A replay that is paused can then be ahead by a whole leg, so a leg that nothing waits for is cut after a second. That is the 1% above.

## Paying for names

The first version had each leg run for four times what its name would cost. That looked prudent, and brought back the bug that all this is for: in a JVM
with 200 MB in use, a 60 ms task beat a 30 ms time-out in 9 tries of 10. No small test showed it. Since c29770d a process pays afterwards, from a
credit, and the same program's tasks beat it in 0 of 10. In `perf` samples of Kubernetes eviction, `mprotect`, hashing and faults are then about 6%, some of which was there before.

What is still on the clock is the emptied caches. Java's `TreeMap` read 2.94 s when woken against 2.13 s at 596ea74, though there its compiler also ran at other times.

## Free computing

A loop whose whole state repeats is stopped at the least of its states, which every host finds alike, and pays a fixed 4 ms. Nothing is logged.

## What went wrong

- **Code that is written through a second mapping,** as .NET does, was not there when the replay came to patch it. A test of that shape missed its place. The
  replay now traps stores to every writable view of the site.
- **A throttled call could be charged for ever.** After a long charge the call was made again, and at 32 times, making it again was a long charge: one `close`
  took 118 s. We first blamed the fine timer. Every charge is now paid in place.
- **A first store to a mapped file ends a burst,** since its time shows. Another thread can then open the page meanwhile, and a JVM got a false `SIGSEGV`. Such a
  fault is now looked at afresh.
- **A loop was watched for 100 µs that all went on guards' faults,** in 1 of 120 stress runs. No changing word was seen, so its replay hashed at each round, ran out of
  patience and called the place missed. A watch now needs a spell with no fault, and visits at which memory is still changing do not count against a replay.
- **One `gzip` run missed a place by a single bit.** Trying every one-byte change to its stack against the recorded digest found the bit: the SSE flag in the
  header that glibc's lazy binding had saved. While all XMM registers are zero, this CPU clears that flag at a task switch: in 113 to 925 of 2,000 tries in a plain
  process, and in none with one register set. So `xmm14` now starts non-zero. A program that clears all sixteen can still show it.
- **A frozen member answered packets at a stop,** once quiet acknowledgements could cancel a timer. 52 of 664 mixed runs differed, and none of 747 after 4106f22.

## What is left

- **Any byte that depends on the host makes a replay miss,** even one that the program never uses. Signal frames are now the same on every host. But
  glibc's lazy binding runs `xsave` on the stack, and the JVM keeps what `xgetbv` gave, and neither traps. So on a host with other registers than the
  recording's, a replay runs past each near visit, and undoes its stores back to the nearest one. We had one CPU model, so that is tested only with
  bytes from `rdrand`. It is not the rule everywhere, because it is slow and is a guess, where an exact match is a proof.
- **`fegetenv` shows host task switches on AMD.** In a plain Linux process here, the last x87 instruction's address was zero after 331 of 400 short sleeps, and never
  with no switch. The instruction does not trap, and neither does `lsl`. Patching one C library's function would mend one case, so both were only documented, until [telltales](telltales.md).
- **Code that reads itself** sees a replay's patch. A .NET program missed a place in 4 of 54 runs, each at the far `jne` of what looks like a
  dispatch stub, which that runtime reads. With far jumps in generated code the last choice of site, it missed none in 342. That it reads them is inferred, and was not shown.

## How far a preempted thread is ahead

| | it is ahead by up to |
|---|---|
| usually | 8 ms, which is two of the host's ticks |
| once it has computed that long with nothing due | about 0.3 ms |
| if it has written several megabytes since its last place | 2 ms more |
| under `throttle` | the same, except that the first 4 ms of a burst count as they are slowed. A throttle that is eased takes effect at once, also on what is owed. |

On several hosts, the charges within a [long burst](../docs/internals/time.md#long-bursts) end at multiples of 2 ms. Busy members then run side by side.

# Trying to double the speed of an episode

## The problem

The goal was twice the etcd episodes of 3e5d2b2 on a core. It was missed: [the figures](second-release-figures.md) are 1.2 to 1.3 times.
This is what was tried, on 8-vCPU EPYC VMs unless it says otherwise. A time is the median of seven runs on seven cores at once, with the
builds taking turns, and a gain under 5% cannot be seen.

## What worked

| change | effect |
|---|---|
| [Windows](time-model.md), in which members pass the turn among themselves, run ahead by the lookahead, and flush without the agent | 642,000 turns to 329,000, and 40,000 visits to the agent; 9.1 to 7.4 s |
| A clock that is a word in memory | No host call for a reading, so the search for `rdtsc` could go. A turn among 250 members fell from 29 to 9 µs, since quiet members had never lifted the trap. |
| The agent's thread traps `rdtsc` too | 7.4 to 7.0 s; Sentinel 1.42 to 1.25 s; 100,000 requests in a row 4.2 to 2.2 s |
| [Plain acknowledgements wait](acknowledgements.md) until their receiver wakes (8f59e07) | 386,000 turns to 353,000; no gain in time could be told from noise |

The trap first seemed to gain nothing. It was set again every 100 ms, and the very next line of that chore read a clock and lifted it.
An episode that is nothing but visits to the agent showed it: a switch cost 6.2 µs, against 2.0 µs before.

## What did not

| idea | result |
|---|---|
| Among members that are due together, wake the one that ran last, since Linux keeps the TLB entries of only six address spaces (9036c05) | 8.28 and 7.44 s on two VMs, against 8.76 and 7.84 s without it and 8.27 and 7.44 s for the build before both. Noise. |
| Transparent huge pages for everything | 7.9 and 7.2 s to 7.1 and 6.7 s on one VM; 8.5 and 7.2 s to 8.7 and 7.6 s on another. |
| Other hand-offs, in a bare ring of eight processes | futex 3.7 µs, pipes 4.0, a 100 ms time slice 4.0, `SCHED_FIFO` 3.2, which needs privilege |

## Why it stops there

Of a 7.9 s run, etcd's own code is 37% and the driver's 4%. The host's kernel is 36%, nearly all of it switches, and the guest kernel 18%.
The guest kernel's samples lie on the first touch of a page after a switch, and on no hot code. So the cost is the number of turns.

Two seconds of turns were traced. Of 1,449:

| share | turn |
|---|---|
| 42% | a timer, run to the end of its work |
| 25% | cut short by the lookahead |
| 20% | a packet that woke a program |
| 12% | [a bare acknowledgement](acknowledgements.md) |

Go's poller rounds its timeout down to a millisecond and then sleeps one more, while its monitor wakes every 70 µs. A leader's heartbeat reaches
all followers at one instant, so they all do that in the same millisecond, and each must stop every 250 µs in case another sends. Halving the
turns again would take late timers, late packets or speculation, and the promises rule out all three. Twice the speed leaves about 1.3 s for
everything but the programs, and the bare switches alone take that.

**A wrong guess:** that half the turns would halve the overhead. The turns that went were the cheap, warm ones.

## On sixty machines

The VMs of this run were about twice as slow as those above. 1,920 etcd episodes took 59 s against 74 s, which is 1.25 times. The one-core and Shadow
rows of the manual are from d82a523, the farm's from 14300da, and those on the large VM from 2e8f820.

The profile at `--spread 4` was meant to stay above 2.5 times real time. It ran at 1.4, and took the same real time as at 3e5d2b2. On those VMs its own
work allows about 2.7. The rest was not profiled: each step crosses a network with a 2 ms round trip, and 20 parts share a host's 8 cores.

A turn among 250 members took 1.5 times one among 8 on the faster VMs (9.1 and 6.1 µs), and 3.4 times on the slower (24 and 7.1 µs).

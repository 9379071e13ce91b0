# The cost of a hand-off

The relay became the window in 911f6f1; [twice-as-fast.md](twice-as-fast.md) goes on from here.

**Problem.** On one host a warp itself is nearly free, and the time goes into switching between processes. An etcd episode
(seven members and a driver, nine minutes) takes 550,000 to 680,000 turns. Of 550,000 in one run, 380,000 were a timer that
woke a member which then sent nothing: about 10 µs each, and 2.5 µs more in the agent. A bare futex round trip through the agent is 4.3 µs.

| share of CPU, by `perf` | etcd | with the relay | Sentinel | leases |
|---|---|---|---|---|
| the programs | 41% | 46% | 41% | 65% |
| the guest kernel | 20% | 24% | 23% | 5% |
| the host kernel, for guests | 17% | 20% | 21% | 18% |
| the agent's thread, with its host kernel | 22% | 10% | 15% | 7% |

The profile is flat. Most of it is TLB and cache misses just after each switch, so it lands on whatever code runs first.

Unless it says otherwise, each figure is a median of runs made side by side on different cores of a 32-vCPU Xeon VM under heavy
load, and is CPU time. Single runs of etcd vary by 10% and more, so a gain under 3% cannot be seen.

## The relay

An idle guest that sent nothing wakes the member with the next timer itself, through a page that the cluster shares. The receiver
warps on an ordinary loan, so there is no new kind of warp. 1671c28 is the trial. It builds once `Device::nudge` is made public.

| | through the agent | relay | |
|---|---|---|---|
| etcd, 24 runs each | 11.80 s | 10.48 s | -11% |
| its context switches | 1,319,000 | 855,000 | -35% |
| etcd on a quiet EPYC VM, seven at once, wall time, 3 rounds | 18.43 s (18.01 to 19.55) | 15.91 s (15.41 to 16.13) | -14% |
| Sentinel there | 2.74 s (2.72 to 2.76) | 2.60 s (2.46 to 2.64) | -5% |

The bar, set beforehand, was 10% on etcd, since the relay lets one member wake another. The first six runs gave 9%, so it stayed out
until the longer series were in. It came back with three faults of the trial mended:

- A member could have handed another a false turn unseen. Now the receiver notes the terms in its own device before it runs, and the
  agent compares them whole with those it works out. A hash was dropped on paper, since the sender could have forged a match.
- The agent watched only the first member for death, and would have waited two minutes for any other.
- Members that handed on were measured for memory by the running time that they claimed. Each is now charged the whole relay.

As kept (7e8d5f5), it took etcd from 12.34 to 10.51 s (9 runs each, -15%). Sentinel (1.79 and 1.84 s, 6 runs) and leases (358 and 355 ms, 30 runs)
did not move on this machine. In one run each, etcd's pause at p99 went from 10.2 to 9.2 µs, and the share of idle time skipped from
99.4 to 99.99%. The second is no gain in itself: the clock stands still during a hop, where it ran on during the agent's steps.

Four in five turns no longer pass through the agent. The switches into guests remain, and each lands in a process whose pages have gone cold.

## What else was tried

| idea | result |
|---|---|
| [Keep the time-stamp counter](reading-the-clock.md) in programs that use glibc's mutexes | Sentinel 2.06 to 1.70 s. Kept. |
| Stop two call sites from resetting each other's count, so that both get patched | 775 of leases' 2,423 signals came from such a pair. No gain could be measured. Kept, as a fix. |
| [Let a bare ACK wait](acknowledgements.md) for the next turn | 2% on etcd. Removed, since a warp could pass it. |
| Huge pages for etcd's text and heap | Under 5%. |
| A lease of 4 ms | Nothing. |
| Link the guest kernel's hot functions together; they lay on 84 pages | etcd 12.43 against 12.70 s, Sentinel 1.72 against 1.75 s, leases 313 ms both. Nothing, where 5% or more was expected. |
| Fill small writable mappings when they are made | Leases' page faults fell from 13,500 to 3,900, and its time only from 303 to 299 ms. It also inflates resident memory. |
| Start the lease holders one after another, to see if slicing spoils their caches | 277 and 283 ms, against 293 and 280 ms. It does not. |

## Why leases cannot gain much

It is eight starts of Python and under 2,000 turns. On plain Linux one start with the same imports takes 23 ms of CPU, so 185 of the
episode's 300 ms are gone before any of its work is done. Shadow takes 570 ms, so three times its rate would leave 5 ms for everything else.

`lockstep run` with eight members that do nothing takes 36 ms: 10 in the guests, 9 in the command and its controller, 6 in the warden and
init, and the rest in the agent and in starting the program twice more. No one step stands out. Compiling the seccomp
filter for each member, the first suspect, is about 1 ms in all.

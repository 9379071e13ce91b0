# Trying to break the changes for speed

A model that wrote none of [them](fewer-switches.md) or of [the cheaper processes](cost-of-a-process.md) read their diffs, and ran episodes on 27ed8cc3. Each ran once, on a crowded machine.
It found that [the GS base leaked between programs](bugs/threads-share-their-gs-base.md), and that [the linker's marks show](bugs/linker-differs-from-its-file.md).

## What held

| what was tried | result |
|---|---|
| 22 kinds of filter rule on UDP, IPv6 and TCP, while sets, maps, chains and policies changed | The verdicts and counters of 159198b6. Both refuse quotas and named counters. Linux was not asked. |
| Quotas, CPU sets and memory limits changed on an ancestor; controllers taken away; moves, removal and freezing | As on 159198b6. |
| Peaks of children that grow, free or protect memory; old mappings and control words after `exec`; damaged headers | Within a peak's slack; gone; refused. |
| 6 and 70 napping processes that are killed, stopped and made to `exec` at random, with a power loss | With free computing, one digest whether forked or alone, spread or not, as root or not, and with a drain begun or not. A charged branch replayed. |
| `pause`, `hold`, `exec` and `real_limit` after a quiet second, on a spin, a loop of processes and sleepers | `pause` and `exec` took under 0.25 s. No warp came under a hold. |
| Timers for a date under a tick of ±10%, and 20,000 wild calls of `adjtimex` | None early, and the date never went back. |
| A loop that reads its own code and calls the C library, under signals | It replayed. |

Each call of `adjtimex` drops the date's fraction of a nanosecond, so 1,000 calls a second undid a correction of 0.5 ppm. That was left.
Rules followed changed addresses, routes and names of links, and kept to their namespace. `exec` under six tight rlimits ended as on 159198b6.

## Two tests that failed on one core

Two tests in `snapshots.rs` count one snapshot for two branches. A trunk forks as many branches as its host has room for, so one core gave two forks.
By the code, two cores would too once a branch is expected to use over 1.15, which was not seen. Their agent is now told that it has 32, and their checks are the same. Another model agreed that this is as strict.

## A second opinion on `hiding` in `counter.c`

**Moving its `nop`s is fair.** The probe must be a reader that the kernel neither finds nor patches. It still fills the same eight bytes of an operand, and no check changed.
A probe that always said that the trap was gone would make those tests empty, so we ran it alone. It showed cluster time for 151 calls, and then did not.
The old form is now patched although it lies in an operand, which would change that operand for a program that ran the bytes both ways.

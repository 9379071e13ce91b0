# Lanes that pay for kubeadm

**Problem.** [Eight cores gave a kubeadm boot nothing](promises-in-bursts.md), where a model promised 1.33. We had blamed the cost of waking another core of a VM, and had not traced it.

All runs are the first 120 s of `control-planes.toml`, on a 32-vCPU EPYC VM whose other cores were overloaded. Its speed drifted by a third, so compare figures only within a row.

## The floor

A probe logged the host's time and the cluster's at each turn, charge, sleep and packet, which is about four million events. A model then gave each member a core, and let each piece of work
start once its rule allowed. The figures are the members' work over the critical path.

| rule | from a run on one core | from a run in lanes |
|---|---|---|
| today's lookahead, with promises that move at every charge | **1.36** | **1.30** |
| the same, and a hand-off takes 20 µs | 1.32 | 1.26 |
| promises also move every 100 µs of a burst, whatever is due in the member | 1.45 | 1.37 |
| a lookahead of 10 ms | 1.59 | 1.51 |
| an oracle, which waits only for packets that do come | 1.72 | 1.59 |
| the busiest member alone | 2.69 | 2.56 |

So **no rule for lanes can give 2.2**, and waking cores could not be why they gave nothing. The third row is [out of reach](promises-in-bursts.md#promises-have-nowhere-to-go), and the fourth changes the scenario.

## Members took turns

A promise moved only at a turn's end or a sleep, and a turn ran to its horizon. Say that A is at 0 and B at 250 µs. B cannot start, so A runs alone to 500 µs. Now A cannot go on, and B runs alone to 750.
Any stall leaves two busy members just one lookahead apart, and they then stay so. The model had moved promises at every step, and so did not show it. [Strides](strides.md) had mended the same for long bursts only.

Now a member that holds up another lane ends its turn after a quarter of a lookahead, and mostly gets the next at once. That needs no new proof: where a turn ends never shows, and the window's model runs the same function.
Turns rose from about 250,000 to 900,000.

## What each step gave

Each row is one run of each side, at the same time on different cores.

| | one core | six | gain | pause p99 on six, µs |
|---|---|---|---|---|
| a lane for each member, always awake | 74.4 s | 66.2 s | 1.12 | 3 |
| and promises in steps | 103.3 s | 75.8 s | 1.36 | 10 |
| and lanes by the new rules, awake for 10 ms | 77.0 s | 56.9 s | 1.35 | 74 |

- **Staying awake** gains by cheap hand-offs, and not by overlap: they fell from 10.1 to 5.8 s. Members used to sleep after 500 µs, and at every window's end. A watcher now reads only its door and a counter of its lane, and none of the window's lines.
- **The rules.** kubeadm never met the old test of being charged together, so any part that has worked for 2 s with no rest now tries lanes. The books credit the hand-offs that one lane would have had, up to 15%.
  Members are dealt by their work and not by their number, so a control plane is alone and nodes share. The constants were argued, and not tuned.
- **Boots that others wait for** are the only borrowers while there are any, and share the idle cores. At a suite's start 16 other episodes would take them first.
- **A tick that met a watcher** closed the window at its next turn. Gaps of 32 to 256 µs in which nobody ran had risen from 26,000 to 46,000. Such a tick is now dropped.
- **Members that share a lane had slow pauses.** The watcher was told to leave before the sleeper was in the host's queue, so the core halted in between. In the other order (fba57de5), the p99 of one control plane's boot fell from 61 and 74 µs to 41 and 29.

## The result

`cold_boot.py` ran each in turn, with nothing else on its eight cores. Both builds had the same programs.

| | seconds | gain of the median | pause p99, µs |
|---|---|---|---|
| 4f9a60a0 on eight cores | 84.8, 85.8, 85.1 | | 18, 18, 18 |
| c75a9623 on one | 70.6, 67.4, 71.9 | 1.21 | 18, 18, 18 |
| c75a9623 on eight | 58.6, 61.2, 52.7 | **1.45** | 27, 18, 18 |

**The goal of 2.2 is missed.** Lanes alone gave 1.20 here, and 1.10 to 1.36 by round. That is less than above, where the sides ran at once, and watchers may have slowed the lone core. This is the figure to trust.
The boot has one lane while the first control plane starts, and four or five once the others have joined.

Other episodes ran in turn too, with a debug build and `--jobs 1`. These are whole commands, so the agent's other threads also gain from the cores.

| seconds | one core | eight |
|---|---|---|
| etcd | 17.9, 17.7, 18.7 | 12.1, 11.9, 12.1 |
| ZooKeeper | 10.4, 9.5, 9.3 | 6.7, 5.6, 5.1 |
| Nomad | 8.9, 10.9, 8.2 | 7.7, 9.6, 7.8 |
| Galera | 8.9, 9.6, 7.9 | 9.0, 8.7, 8.9 |

One run of each on four cores replayed exactly, and so did RabbitMQ, Helm and the boot.

## Costs

- **etcd was busy for half as much cluster time in lanes:** 2.7 to 2.9 s against 5.4 to 5.8. Its members keep their caches there, and every hand-off counts as cold, so more wake-ups get their allowance. We did not tell the two apart. [The second was a bug](bugs/lanes-excuse-work-after-timers.md).
  kubeadm and ZooKeeper read up to a quarter less. [Races in lanes](bugs/java-race-shows-less-often.md#races-in-lanes) were counted later.
- Borrowed cores look busy, and use power: up to six cores for a fifth more speed. So `suite.py`'s busy share now includes waiting. Where vCPUs are hardware threads, a watcher may slow its sibling; that was not measured.
- A pause's p99 in lanes is 18 to 45 µs, against 10 to 20 on one core. Its median falls from 2.5 µs to 0.5. On a full host there are no lanes, and 24 episodes' p99s were 18 to 23 µs before and after.
- A watcher yields its core every 20 to 50 µs, and whatever takes it may keep it for a tick. Such gaps were 3 s of one boot of 85.

## What is left

Of 62 s that members used, they were charged 39. The rest is work that idle time pays for, or Lockstep's own, such as naming places. No promise moves meanwhile, so less of that gains twice in lanes.
After the boot members seldom overlap: nine minutes of the suite took 83 s on three cores, 86 on four and 93 on one.

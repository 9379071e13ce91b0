# Lanes only for free computing

**Problem.** [A verdict could depend on the host's idle cores](bugs/lanes-change-what-guests-see.md).

| option | outcome |
|---|---|
| Mend the rules that differ in lanes. | [One was mended](bugs/lanes-excuse-work-after-timers.md), and a trace showed no other. What is left is the hardware. |
| Lanes only for long turns, and for members with one CPU. | Argued. A turn ends at the lookahead, so members that compute all the time still empty each other's caches on one core, and not in lanes. Threads on one CPU race too. |
| Scale charges and budgets by a factor. | Argued. The measured factors go from 0.5 for etcd to 1.4 for hashing. |
| Delete lanes. | With free computing they cannot show, and tests compare the digests. |
| **Keep them for free computing alone.** | Chosen. The rule that members be charged together went too, so lanes begin after 2 s of work. |

**Cost.** By the earlier entries, on an idle machine: a [cold kubeadm boot](lanes-in-step.md#the-result) takes 1.2 times as long, etcd 1.5 times, and [seven members that hash](lanes.md) 3.3 times. We had no idle machine to time them again. A full host had no lanes before.

**Our own runs did not show the difference clearly.** `benches/idle_cores.py` on 2e82ad86, with four cores that others used too, read a job as 127 to 148 µs on one core and 127 to 161 on all. Java's race showed in 10 and 8 runs of 12. We did not check that it got lanes.
With lanes forced, while the hypervisor took a third of the time, a like job read 360 to 870 µs, against 126 to 516 on one core. Python's brief race showed in 12 of 20 either way. So the choice rests on the earlier entries' figures.

## How lanes run

A part has one core, which it claims among all the agents of its machine. One of a spread cluster gives that claim up while it sleeps.
It wakes on the same core, and moves only if another part has that and some core is free.

With `computing = "free"`, a part that has worked for 2 s without a rest also borrows cores that are idle and unclaimed, as many as its members' work can fill.
A charged part never does: [charges](../docs/internals/time.md#computing-is-charged) are measured, so its verdict would depend on those cores. While any part of its agent is on its way to a [shared trunk](../docs/how-to/fork.md#shared-boots), only such parts do. The members that share a core are a *lane*.

A running member's due time stays in the window as its *promise*, and a member of another lane starts if it is due within one lookahead of the
earliest promise. So nothing reaches it late, and a run is the same in any lanes. Only a member that runs alone makes a warp. One that holds up another lane
moves its promise every quarter of a lookahead, and the last to run in each lane waits awake. So borrowed cores look busy, though they yield to any other work.

The cores go back within a few milliseconds if any part claims one, and at a pause or a fork. They also go back once they stop saving a sixteenth
of the time, and each try that saves nothing doubles the wait before the next. An agent borrows only cores of its CPU affinity, and none if `--cores`
or a cgroup's CPU quota is below those.

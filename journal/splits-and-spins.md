# Splitting short bursts, and ending spins at their stores

This mends the two differences that [the comparison with Linux](comparison-with-linux.md) left open. [The manual](../docs/internals/time.md#several-cpus) has the rules.

## The problem

A burst ran whole at its start, unless it lasted for milliseconds. So a check and a set with 30 µs between them never raced, which was a wrong pass. And a thread
that spun on a flag spun until the host's tick, and paid for that: 3 ms for each hand-over, which was a wrong fail.

All figures are from a shared 32-vCPU EPYC VM, itself nested, at a load of 40 to 200.

## What the host's tools cost

**We guessed 3 µs for a single step and for a timer's signal, and built laps of 10 µs on a periodic timer.** Hand-overs then still took 0.6 to 6 ms, and the
tests 20 s of real time. A plain C program showed why: a step takes 10 µs here, arming a timer 6, and its ring 20. At a period of 10 µs the program got
1.6 µs in each round. So the fine timer now rings once, with a slow repeat behind it. A lap is charged as long as it was set for, and whatever the ring adds is left out.
That needs no constant for the host.

## Races

| way | outcome |
|---|---|
| Name a place when the host's own tick meets a short burst | Argued only. A program of 180 ms has 45 ticks, and a name first ran on for 100 µs, which is past the window. |
| A breakpoint with a count, at a site that an earlier tick found | Argued only. It needs no digest, but patches code in the run itself, and runtimes read their own code. A replay that differs is better than a crash. |
| **A timer, set for when another thread is due, and a name after 8 steps** | Kept. |
| **A count of single steps from the burst's start** | Kept beside it. No timer can land in `count++` between two calls, and a count needs no digest. |

The first name in a process covers all its memory, and the next ones only what it has written since. So splits come in spells of about a dozen, and the member then
rests for long enough to make up for them. The budget is the member's and not the process's: each `runc` would otherwise begin with a spell.

These are the runs that had a race, of 20. None of the C programs' windows could be split before. On two cores of Linux they had 198, 164 and 364 races, and here a run has about 2.

| C threads | C processes | C `count++` | Go | Java | Python threads | Python processes |
|---|---|---|---|---|---|---|
| 18 | 19 | 8 | 18 | 6 | 4 | 6 |

**One CPU has these races too.** We had taken them for a matter of `cpus`, until the same program raced 4 to 10 times on one core of Linux: a wake-up takes the CPU
in the middle of the window. So one CPU has splits as well, on a quarter of the share. At first 0 of 20 runs raced, since a thread that had just woken kept its CPU through
the split. It now pays a short slice there, and 38 of 80 do.

With `cpus = 2`, `interleave.py` gave kubeadm's power loss 145 s at 82a61bc and 159 s at 0f183a4, which has other changes too and shares of 1 to 6%. The shares were then cut by a third.
Against the same build with a share of 0.1%, it took 209 s and 202 s (one round), and ZooKeeper 2% more (three rounds, from 3% less to 6% more). Looking for spins, which has 1%, was on both
sides of those two. The cost on one CPU was not measured.

## Spins

A spinner is stopped as soon as it is seen to spin, and what it has spun is a charge that it can be let off. Single steps give the addresses that the loop touches. Every burst
that could write those ends with a look at them, so the release is the same in a replay and needs no log. Only the time of the store within that burst is measured.

- **Waking at the start of the storing burst** would let two threads that take turns overlap their work, and **waking at its end** would make a barrier serial. Both were
  argued only. Laps of a quarter of the burst so far give the time in between.
- **The old test for a spin** guarded and hashed memory, and took over 1,000 steps. Decoding each step's operands proves the same in one round, and gives the polled addresses too.
  It gives up at string instructions, which the old one followed.
- **A loop that counts may be at work.** It gets a name, and is let off only if it then leaves the loop within two rounds. Without that, two threads that read each other's
  counters would compute for nothing. Taking the loop's other path still counted as leaving, until [a second comparison](comparison-with-linux.md#after-splits-and-spins).
- **CPython's spin was not found at first,** and still took 2.5 ms. We had counted every word that a round changes, and its reference counts go up and down. Only what a whole round leaves changed counts now.
- **Work of 4.1 ms between hand-overs read 2.8.** Looks had backed off, so the thread was named in its spin and not known to wait. The other's next burst then ran at once, and
  its store showed 4 ms early.
- **A hand-over is charged 5 µs, where Linux can take 0.1.** It costs 150 µs of real time, so an endless ping-pong at Linux's speed would run 1,500 times slower than real time.

| one hand-over, with no work | C, same state | C, counting | Go | OpenMP barrier | Node | Java | CPython |
|---|---|---|---|---|---|---|---|
| µs of cluster time | 5 to 6 | 20 | 6 to 7 | 31 | 37 | 22 to 162 | 66 to 156 |

In 3 of 30 runs CPython's spin was not recognised in its first 40 turns, since a vain look at it uses up half the credit. It also takes 10 to 30 ms of real time a turn.
Work of 250 µs between hand-overs read 1.06 to 1.6 times as long, and 2.3 in one counting loop. Work of 4 ms read 0.91 to 1.06.

## Brief programs and back-offs

[A second comparison](comparison-with-linux.md#after-splits-and-spins) left these two. All members had `cpus = 4`, and the load was about 90. "Before" is a release build of f983824, and the others are debug builds.

| runs of 100 that raced | Linux | before | credit for spells | **paced credit**, twice |
|---|---|---|---|---|
| Go: four goroutines sleep 1 ms and append 50 items | 6 of 8 | 3 | 25 | 33, 35 |
| the same with one item | 4 of 14 | 1 | 24 | 14, 6 |
| Python: three processes sleep 1 ms and add to a `Value` | 5 of 12 | 0 | 0 | 13, 23 |
| the same, waking at whole milliseconds | 6 of 6 | 0 | 0 of 50 | 66, 75 |

**We guessed that the budget was all, and gave the spells a starting credit.** Python still never raced. A trace of the tries showed the credit gone within 5 ms of cluster time, while the
processes were being forked, at 1 to 4 ms a name. So the credit is now apart from the spells. It goes only on bursts with another thread due within 50 µs, and each try puts the next off by three times its cost.

Both builds also have a new cut. These windows lie hundreds of instructions into a burst of a few microseconds, which is too far for steps and too soon for a timer of 20 µs. A timer of under
10 µs rings in there, since arming it takes up the rest. Some rings are lost, which costs only the try. We did not measure the credit without this cut.

With the lock taken, 0 of 100 runs lost anything. 65 runs that raced were replayed, all exactly. 100 runs took 1.5 s where they had taken 0.9 in Go, and 5.8 to 6.4 s where they had taken 4.6 in Python.
A member with one CPU has no credit. A large cluster was not timed: the credit bounds its cost at about 48 ms for each boot and branch of a member.

**A brief look that meets a `PAUSE` and no poll now goes on for 512 steps.** It accepts only a whole state that repeats, so no work can be let off by it.

| four waiters, µs a hand-over, 4 runs | before | now | real time for the 3,200 hand-overs |
|---|---|---|---|
| CLH, 32 pauses | 1,900 to 2,000 | 8 to 15 | from 23 s to 7 |
| CLH, 64 | 3,000 to 3,200 | 8 to 11 | from 26 s to 9 |
| ticket, 64 | 2,900 to 3,200 | 8 to 21 | from 26 s to 18 |
| CLH, 1,000: **not mended** | 2,400 to 3,400 | 3,000 to 3,500 | |
| CLH, 64, with the bound read from memory at each pause: **not mended** | 1,600 to 2,400 | 190 to 1,600 | |

The last one looks like a loop that counts and polls its bound. Following each of those for 512 steps would spend the credit for looks on OpenMP's spins, which was only argued. 20 runs with back-offs were replayed, all exactly.

## Three smaller things

**A lone job of 100 µs reads short because a warp keeps the caches warm.** [That was a guess](short-work.md#accuracy). These are microseconds for the job and its write, in three tries on one core:

| | Linux, ext4 | Linux, tmpfs | guest | guest with `warp = "off"` |
|---|---|---|---|---|
| Python | 234, 259, 210 | 243, 231, 196 | 181, 151, 140 | 240, 255, 217 |
| Java | 283, 290, 274 | 279, 276, 307 | 206, 225, 256 | 274, 268, 254 |

A guest that really sleeps reads as Linux does, and the file system makes no difference. The missing time is what this VM's core loses in a real sleep, so nothing is added for it.

**Page copies after a fork could change a verdict.** A job that stored to 1,000 pages read nothing before the fork, and 3.0 to 3.7 ms after it, or 1.4 ms in the last branch, whose pages no longer
need a copy. So no constant would do. The host counts a process's faults, and five pages of the kernel's own, which the fork left in the same state, are timed. The job now reads nothing again. With 4.5 µs of work on each page it read 3.2 µs a page too long, and now
reads 0.6 to 1.0 too short, or 2.7 in the last branch. We think that the other branches still shared its probes when they were timed.
Guarding all pages at a fork would be exact, but was dropped on paper: a guard's fault costs several times what the copy does.

**A timer's lateness has two parts.** `charges.c` had let one reading be 4 ms late, which excused the scheduler too. Missed periods show when the thread had its CPU, apart from its own work, and that is
again held to 125 µs every time: the latest of 240 was 33 µs. Of 720 readings at a load of 180 the latest was 48 µs. Of 72 on Linux, 24 were over 125 µs, and the latest 4.0 ms.

**A comparison of jobs at different moments can fail with no fault of ours.** One that wants two jobs on two CPUs within 1.5 times one job, and four beyond that, had failed once under load. On one otherwise idle core of plain Linux,
the same job took from 0.15 to 0.27 s of CPU time, in stretches. With shorter jobs, 2 or 3 of 60 runs here broke those bounds, in either direction. A small change to the script also made CPython itself five times slower from its
sixth call on, on Linux as here. Which of these the one failure met is not known.

## Kinds of split

A *burst* is a program's own code between two calls or clock readings. Most short ones run whole. But some are *split*, so that races with no call in
their window happen, also between processes that share memory. A split stops a thread at about the time that another is due, and lets the other run.
With several CPUs it may instead come within the burst's first 32 instructions. In a process that has written over 16 MB lately, it may move by up to 0.1 ms to
[a counted call](../docs/internals/replay.md#places), unless such moves often leave the code that they began in.

A split costs real time, so each boot and each branch draws the share of its CPU time that goes on them: from 0.5 to 4.5% with several CPUs, and from
0.1 to 1.3% with one. **Such races are therefore rarer than on Linux.** One that it has a hundred times in a run comes a few times at best.

A brief program earns almost no share. So with several CPUs, each boot and each branch also draws a *credit* of 8 to 48 ms of real time. That is spent on splits in a burst's
first microseconds, when another thread is due within 50 µs. A race in a program that mostly sleeps then shows under some seeds: from 6 to 75 in a hundred in those we tried.

Other threads mostly find a thread where it pays, which is at a call or a reading. So more kinds of split serve locks:

| the thread | is split | what is left |
|---|---|---|
| has been found paying by another | steadily, for 3% of its member's CPU time | A lock that it takes only around a call still looks held in between. A `trylock` waits up to about 0.2 s, and longer in a process that writes many megabytes. |
| has been found so, and another has spun on its memory in vain | once for each such spin, so at least every 4 ms | A spin lock still waits tens of milliseconds. |
| held a lock at a split, and another waited for that | whenever another is due, while that keeps happening. Work under one lock then takes turns on several CPUs, at several times the real time. | Only spin locks, POSIX semaphores and the mutexes of C, C++ and Rust are recognised. Work under any other lock, with no call in it, is charged side by side. So can turns of some 25 µs or less under a spin lock be, if a clock reading follows each. Work under a spin lock reads about 1.5 times as long as it should, and over twice on a crowded host. |

**Splits also keep a task from beating its time-out.** A thread's first 16 bursts, and the 16 after one of 0.25 ms or more, are split when something is due, though not before 0.25 ms.
That may take 5% of the member's CPU time, and 0.1 s beyond that. Other bursts run whole, or [until a tick](../docs/internals/time.md#long-bursts): a rare task, and those of a process that is interrupted all the time.

To look for races, give the member `cpus = 2` and use `--repeat`. Free computing has no splits.

## Kinds of spin

**A thread that spins on another's store** pays until the time of that store, and then for the hand-over.

| the loop | a hand-over takes | real time |
|---|---|---|
| comes back to the same state within 512 instructions, as a spin lock, a barrier or a poll of a few queues does | 5 µs | 0.15 to 0.5 ms |
| does so with a back-off between its polls: a loop of one `PAUSE` that counts up to 4,096 in a register, or up to about 100 `PAUSE`s in any other form | 5 µs, and what is left of the back-off | about 1 ms for each waiter, and up to 5 ms for the second kind |
| counts its rounds, and touches the same addresses in each, as in OpenMP or an interpreter | 20 µs | from 0.5 ms, and tens of milliseconds in an interpreter |
| makes calls or reads the clock in each round | up to 50 µs | as on Linux |
| backs off for longer or ever longer, reads its back-off's length from memory at each `PAUSE`, or is of any other kind | as a [long burst](../docs/internals/time.md#long-bursts): some 3 ms | as much |

A thread that ends another's spin and then spins itself is charged at least 10 µs for what it did in between, however little.
Longer work between two hand-overs reads up to 60% long, and twice as long beside a loop that counts. A thread's first spin in each loop may be off by up to 8 ms, and an interpreter's
may go unrecognised for a second. After long work, so may any new loop for about 0.1 s. With free computing only the first kind and the third are seen.

A short loop that works on a few words looks like one that counts. It is let off only if a store makes it leave: by a call, a store to other memory, or a path of over 48 instructions.
So work that another thread keeps steering onto such a path, and back, can read 40% short. A signal does not let it off.

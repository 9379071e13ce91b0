# Fewer guards, and what else places and limits on memory cost

**The aim** was to take 40% off the engine's own cost in kubeadm episodes, together with [the work on first touches](first-touches.md). **This half missed it:** a kubeadm episode gained at most 1.03, and so did PostgreSQL.
All that places, splits and looks cost is 6% of a branch and 10% of a boot, so even free ones would give a suite about 1.07.

Figures are from EPYC VMs with no hardware counters. Counts and profiles are from a crowded one with Linux 7.3. Gains are from one with Linux 6.18 that ran nothing else.
*Small* is `e006-volumes` of 0ff946fc's `benches/suite.py --seed 13`, and *large* is its `e002-eviction`. A *boot* ends at the file's `fork_at`, and a *branch* is the rest.

## The profile

A build of aad84e86 with counters timed each part. These are seconds, from one run each.

| | small: boot | small: branch | large: boot | large: branch |
|---|---|---|---|---|
| the whole run | 65 | 81 | 120 | 173 |
| **guards:** laying them, and faults at them | **2.56** | **1.78** | **3.54** | **3.88** |
| digests | 1.39 | 0.92 | 2.03 | 2.43 |
| fine timers | 1.01 | 1.11 | 1.55 | 1.98 |
| single steps, mostly in looks for spins | 0.37 | 0.39 | 0.83 | 1.10 |
| listing unguarded pages | 0.24 | 0.20 | 0.37 | 0.35 |
| breakpoints and counted calls' patches | 0.15 | 0.09 | 0.19 | 0.17 |
| **all these, in percent** | **8.8** | **5.5** | **7.1** | **5.7** |
| digests made; GB that they covered | 744; 9.7 | 372; 6.9 | 925; 14.3 | 548; 18.7 |

The host's delivery of each fault, and the plans that decide against a split, add about a point.

| what the host takes for a page, in a plain program | µs |
|---|---|
| laying a guard; lifting it | 0.33; 0.33 |
| its share of a fault that lifts 64 KiB, without the lifting | 0.65 |
| copying it and hashing the copy; hashing it where it lies | 0.37; 0.30 |
| only reading it | 0.26 |

## Guards cost more than they saved

A guard that is met costs about five times a digest of its page. [An earlier estimate](cost-of-memory.md#what-else-lost-or-was-left) had twice, and so put the gain under 1%.
And nearly all were met. **With no guards but those of long series, an average name covered 11 MB in the boot and 14 MB in the branch. With all guards it had covered 11 and 12.**
We had taken it that a spell has a dozen names close together. In a large program it has one or two, since vain tries use it up. Between two spells Go's allocator goes through most of its heap.

So once a space's guards have proved dear, a name lays them in two cases only (dfd0b3aa):

- **All of the space,** from the fifth name in a row that comes within 20 ms of CPU time of the last, and in a burst of over 10 ms. Loops that are preempted again and again are thus named as before.
- **Each block of 256 KiB that three digests in a row have found unchanged.** By then hashing it has cost as much as a guard would. So a large heap that lies still is soon left out, as before.

A name still covers every page without a guard, so it proves as much as it did. The choice is the run's alone, and a replay reads the pages from the recording.

Guards also showed which words a loop changes, by which a replay refuses wrong visits with no trap. A name without guards copies the pages that the registers point at and that 32 steps touch, and compares those.
That can miss a loop's counter, and the replay is then slower. That is why long bursts keep their guards.

Budgets are shares of time, so cheaper names would only buy more of them. A split is therefore charged 0.7 µs more for each page in a block that has changed, which is about what it was spared.

| small, one run each with one seed, both hashing in place | boot: all guards | boot: now | to 400 s: all guards | to 400 s: now |
|---|---|---|---|---|
| seconds of the run, which the crowding set | 50 | 54 | 46 | 60 |
| digests | 518 | 700 | 213 | 275 |
| faults at guards | 33,692 | 12,143 | 17,032 | 3,200 |
| ms for each digest, with its guards and listings | 4.1 | 2.0 | 6.7 | 3.4 |
| splits at a name or a count | 943 | 1,031 | 435 | 642 |

### What went wrong

The first version treated every space so from its first name, and all tests passed. But two Python processes with 64 MiB each, which lie still, had **374 races where they had had 1,009**.
We infer that four whole digests came before any guard, and took a brief program's budget. Now a space is guarded whole, as before, until the faults between two of its names have cost 0.4 ms. `benches/races.py` has that case now.

| runs with a race; all races | of | before | first version | of | before | now |
|---|---|---|---|---|---|---|
| Python, large | 24 | 24; 1,009 | 24; **374** | 36 | 36; 1,073 | 36; 1,173 |
| Python processes | 30 | 30; 1,157 | 30; 1,178 | 36 | 36; 1,280 | 36; 1,174 |
| Python, brief | 30 | 17; 53 | 17; 46 | 36 | 18; 71 | 18; 43 |
| Java | 30 | 29; 91 | 24; 77 | 36 | 32; 98 | 28; 92 |
| Go | 30 | 30; 7,489 | 30; 7,136 | 36 | 36; 5,884 | 36; 5,542 |
| Go, brief | 30 | 13; 2,196 | 14; 2,000 | 36 | 20; 3,116 | 17; 2,762 |
| C threads | 30 | 30; 706 | 30; 756 | 36 | 36; 587 | 35; 613 |

The first pair are release builds, and the second debug builds. Against the release build of before, the debug build of now had up to 31% fewer races, and half as many in the brief Python program.
The cases of time-outs held in every run. A heap that is filled once a space's guards have proved dear, and then lies still, is hashed three more times than it was.

**The counts above and the gains below are of the first version.** The final one was only profiled, in a debug build: `mprotect` has 3.2 samples for each 100 of the small episode's programs, where aad84e86 has 6.7.

## A call's look at its limits

[The rule on memory](charging-memory.md) has each call visit its groups. That was 0.7% of the small branch and 0.5% of PostgreSQL, and nearly always found that too little time had passed to reach a limit.
A thread now keeps the time until which that holds for all its groups (b8715307). Any charge, setting or move ends it, and so do 8 MiB more of buffers. The test is the old one with less room, so it changes nothing that is found.

## What they gain

By `benches/interleave.py`, both changes against their parent, with 30 cores in use. Each is the median and range of its races.

| | races | gain |
|---|---|---|
| small, from its boot to its end | 16 | **1.03** (1.00 to 1.07) |
| PostgreSQL of `benches/databases.py` | 24 | **1.03** (0.97 to 1.06) |
| 30 million calls with free computing, which has no places | 6 | **1.13** (1.11 to 1.15) |

Eight races of the large episode ran out of time, and gave nothing. The two changes were not raced apart. By the counters, guards are about 2 points of the small episode's 3, and hashing in place about 0.3.

**PostgreSQL has not won back what the rule cost.** On the crowded VM, aad84e86 ran it at 0.89 (0.86 to 0.95) of 0ff946fc's speed in six races. In one profile of both, taking turns, it had 1,650 more samples on 18,300:
670 in the guest kernel, 420 in its own code, 340 in `mprotect` and 100 in page faults. We infer that most come from each backend opening the shared buffers for itself, 64 KiB at a fault.

## Huge pages for heaps, a fourth time

With few guards left to cut them up, forks of one calm cluster were collapsed from outside each minute, and took turns with plain forks for 240 s. Each row has ten races on the quiet VM.
The gain is in the guests' CPU time, without the collapse, which took 1.4% of that in the last row and 0.3% in the one before, in the race that we read.

| blocks of 2 MiB that are collapsed | MB in huge pages, of about 790 | MB added | gain |
|---|---|---|---|
| none, against another plain fork | | | 0.99 (0.95 to 1.04) |
| those that have all their pages | 156 | none | 1.02 (1.00 to 1.05) |
| **those that have a quarter** | 644 | 83 | **1.06** (1.03 to 1.11) |

**This is the largest lever that is left here, and it was not built.** A collapse fills a block's holes with zeroes. A later store there takes no fault, so the kernel could no longer say how much a program has touched, and limits on memory rest on that.
Full blocks have no such trouble, but Go's heaps have few. To count a filled page only once it is not all zeroes would miss a program that clears its memory. Counting whole blocks is what Linux does with `transparent_hugepage=always`, but it would move kills, and only on some hosts.

## What else lost

| design | result |
|---|---|
| Prefetching the next page before each is hashed | 0.53 µs a page in an episode, against 0.58 with the copy and 0.45 to 0.5 with neither. The prefetches wait for each other, so nothing overlaps. Spread between pieces of 256 to 1,024 bytes, they gave 0.34 to 0.45 µs in a plain program, against 0.30. |
| A faster hash | Argued only. Reading a page takes 0.26 of those 0.30 µs. |
| `userfaultfd`, or soft-dirty bits | Not tried again. Both walk the page tables as `mprotect` does and fault once for each page, so by [the earlier figures](counted-places.md#the-problem) they cost more than hashing. |
| Leaving the fine timer set from one try to the next | Argued only. Setting and cancelling it takes 8.1 µs, of which 7 are two exits from the VM, and moving it takes 6.0. It would have to stay set through other threads' bursts, where a ring costs a guest's clock some 30 µs. The most to gain is 1.3%. |
| A name of only what the thread will read | Argued only. Two visits with the same registers must differ in something that the thread reads before its burst ends, or both would end after as many steps. But to learn what that is, the run must go on and then come back, which needs guards again. |
| Opening all the pages that shared memory already has, at a backend's first fault | Argued only. It might give PostgreSQL 4%. But a burst could then pass a limit and afterwards use those pages unseen, so its size at the limit would be a guess again. |

## What stands in the way

Of the small branch, about 4 points are left here: timers 1.4, digests 1.1, steps 0.5, guards 0.3, listings 0.2 and the plans. Timers and steps are the host's price for an interrupt and a trap, and only fewer tries would lower them.
Page faults are 7% of a boot and 1.6% of a branch. Most are a new page's first touch, at 2.4 µs, and [asking for 16 at once](cost-of-memory.md#what-else-lost-or-was-left) still took 2.1.

# What the kernel pays for first touches

**The aim** was to take 40% off the engine's own cost in kubeadm episodes, together with the work on places. **This half missed it:** it takes a quarter off the guest kernel, which is about an eighth of the engine, for a gain of about 1.06.
Figures are from an EPYC VM of family 25 with Linux 7.3 and no hardware counters, at a load of 40 to 100 on 32 cores.

## The yardstick

Wall time drifted by 30% between runs. So a figure here is *all samples of a run for each sample in its programs' own code*, by `perf record -e cpu-clock -C CORE`, with other people's processes left out.
Like builds differed by 0.02 or less, and by 0.05 once. Recording by process, without `-C`, sets a timer at each switch, and so overstates switches.
A change that also speeds up the programs reads too low by this yardstick.

*Small* is `e003-volumes` of 0ff946fc's `benches/suite.py --seed 13 --files 24`, from its boot to its end. *Database* is `benches/guests/busy-database.toml`.

## The profile

Percent of samples at aad84e86, one run each.

| | small | database |
|---|---|---|
| programs | 53.1 | 41.1 |
| **guest kernel** | **20.9** | **29.7** |
| – just after a load from its heap | 9.9 | 15.3 |
| – from a stack | 3.7 | 5.5 |
| – from its statics | 1.2 | 2.1 |
| **host kernel** | **22.8** | **25.5** |
| – futexes, yields and switches | 6.5 | 11.5 |
| – page faults, `mprotect`, signals and fine timers | 9.5 | 5.2 |
| – clocks and `getrusage` | 2.1 | 1.7 |
| – page maps | 0.8 | 0.8 |
| – reading and writing the disk's store | 0.2 | 3.6 |
| agent, controller and command | 3.2 | 3.6 |

No line of the kernel's source has over 0.3% of the small episode, and no file over 1.4%. But **seven tenths of its samples follow a load**, and many of those are the first load from a page after a switch.

So we timed such loads in a plain program. Thirty-two processes took turns on a core. At each turn one followed 64 pointers, and then read 1,000 lines of its own to disturb the caches.

| the 64 lines are | µs |
|---|---|
| each on a small page of its own | 13.1 |
| the same, within one huge page | 4.7 |
| side by side on four small pages | 2.6 |
| each on its own page, but all prefetched first | 3.5 |

Two thirds of such a miss is finding the page. Each process has its own page tables, even for the memory that they all share, and those are cold too.

## What each change gained

| | small | database |
|---|---|---|
| aad84e86 | 1.88, 1.86 | 2.43, 2.43, 2.43 |
| small blocks together, on small pages | | 2.44 |
| **those, the statics, the code and the constants in huge pages** (86de7e6a) | **1.80, 1.80** | **2.26, 2.32, 2.30** |
| and prefetching (reverted) | 1.81 | 2.33 |
| aad84e86 with **cold blocks moved out of busy functions** (e9e9764e) | | **2.37** |

**Huge pages give 1.04 and 1.06,** and take an eighth to a sixth off the kernel. [An earlier trial](cost-of-a-turn.md#what-lost) gained 1.02 on etcd, whose members are one process each.
It asked for the first 4 MB of one heap, in which each thread's stack takes 128 KiB, so that a node's objects lie over 10 to 25 MB. Now blocks of up to a page have the first 32 MB to themselves, with the statics in front.
That alone gained nothing, against our guess. The constants, with every table of jumps, moved in front of the code and into its first huge page.

A member gets one huge page for each 50 ms of CPU time, and only where it has blocks. So an idle member or a short fork pays nothing, and a busy one wastes under 2 MiB. A fork or a restore makes a new file, and begins again.
The sandbox now refuses only the huge pages that were not asked for. That needs Linux 6.18, and an older host gains nothing. A host may also map a program's own file by huge pages, if its cache has them, as Linux would.

A program's libraries are now listed in one host call for each run of neighbours, and not one for each segment. That was not timed by itself.

Short processes gain nothing. In four races of `benches/interleave.py` each, huge pages gave a shell's loop 1.01 (0.94 to 1.03), and Sentinel 0.99 (0.98 to 1.02).

## Together, with a new profile

The old profile no longer applied to a thread's main loop, to the dispatch of calls or to `epoll_pwait`, which lay among the code that never runs.
The later build below is 98e61a53's profile on a kernel with all that was kept, and with that day's new faults. It lacks the work on places. Its agent was a debug build, so these are the two kernels' samples for each of the programs'.

| | small: guest kernel | host kernel | database: guest kernel | host kernel |
|---|---|---|---|---|
| aad84e86, three or four runs | 0.38 to 0.43 | 0.42 to 0.49 | 0.69 to 0.72 | 0.62 to 0.65 |
| huge pages, two or three runs | 0.33 to 0.34 | 0.40 to 0.41 | 0.59 | 0.59 to 0.64 |
| all, one run | 0.29 | 0.40 | 0.52 | 0.63 |

Against the best runs of aad84e86, and with its agent's share, that is **1.06 for the small episode and 1.08 for the database.** The database is in the profile's training, and the small episode is not.
The new profile was not timed apart from the moved blocks. No whole suite was timed, and nothing on a quiet host. The profile was then made once more at d9e1ed65, and that one was not timed.

## What lost

| design | result |
|---|---|
| **Prefetching.** At a wake-up the kernel asked for the task, its thread, its registers and its latest frames, and then for whatever any word of those pointed at. It also asked for the busy statics at each turn, and for the program's code, stack and thread storage. (f346dc54) | Nothing, as above. The two functions that asked gained a point of samples, which the rest gave back. Huge pages had already taken the dear part of each miss, and most words of a frame are stale. |
| An `eventfd` in place of a futex, in a bare ring of 20 processes | 3.9 and 4.4 µs a switch, against 5.1 and 4.1. A yield between two takes 1.7, and a plain host call 0.2. |
| A time slice of 100 ms, in case each wake-up set the host's timer | 4.8 and 4.3 µs in that ring. It does not. |
| Programs' code in huge pages | Not shown. A tmpfs with `huge=within_size` got few on this crowded host. Most of Kubernetes' programs are also loaded at `0x555555554000`, where no huge page of their file can lie, and wires cut up the first 2 MB of each. |
| Marks on the dynamic linker's `cpuid`s that go again at its first `openat`, so that no program could read them | Argued only. A loop of processes has 18% of its samples in the host's signals, and 10 of those are exits from the VM. Marks would save the 10, and cost about 4 for copied pages. That is about 0.2% of a kubeadm episode, and a snapshot or a place could fall between the two steps. **So process starts still pay for those traps.** |

## What stands in the way

A gain of 1.2 needs 17 of the small episode's 47 points that are not its programs'.

- **Switches are 6.5 points.** A trace of 52,000 showed no large class that could go. The commonest, at a quarter, were two processes of one member that take turns for their timers. One switch by a futex costs 4 to 5 µs here in a program that does nothing else.
- **The kernel's 18 points are some 150 places of 0.05 to 0.3 each.** They are loads that miss the second cache, which has 1 MB, while about 60 processes take turns.
- **The clocks' 2 points** are how a long lap learns that it lost its core, or copied pages. Reading them less often would change what guests are charged.

## What a tester found

A tester who wrote none of it checked this work together with [the work on guards](fewer-guards.md), on four crowded cores.

**All 1,630 replays were exact.** Of those, 621 were by a release build of 930d0317, and 1,009 by debug builds that have 5cf656fa too. A branch counts as a run.

| runs | replays |
|---|---|
| `checks/busy_replays.py`, from the seeds 7310000 and 7320000 | 529 |
| the loops of `benches/replay.py` | 566 |
| the check's programs in episodes of two branches, 262 of them with `cores = 2` | 510 |
| the same programs, saved and started again | 23 |
| a Kubernetes cluster of two nodes | 2 |

For 352 of the branches, either the run or the replay had a seccomp filter that refused the new `prctl`, as an old host does. So had the replay of one Kubernetes run.

- **One bug:** [forks copied the zeroes of huge pages](bugs/forks-copy-the-zeroes-of-huge-pages.md). A member that has computed for 50 ms still takes 2 MiB by itself: a hundred small ones have 210 MiB of memory files, and had 24.
- **Kills for memory came at the same sizes as at aad84e86,** with huge pages and without. The cases were private, populated and shared memory, a file in memory, a lowered limit, a move to a smaller group, and a bystander. So did those for pipes and sockets, with huge pages.
- **A mapped file's 2 MiB are not new.** On this host aad84e86 showed the same 63 MiB of `RssFile` for 48 loads from an aligned mapping. No kill and no `memory.current` moved.
- **Linux 6.1 under QEMU** ran a threaded program, forked it and replayed it, with huge pages off for its guests. QEMU needs `-cpu max,-smap`, or the kernel's `iretq` faults there. No recording went between that host and this one.
- **`benches/races.py` gave like rates** in ten runs of each case, and every time-out held. The large Python case had 137 races against 237 before 5cf656fa, and 413 against 425 in 14 runs after it.
- **Runs of `benches/replay.py` that do not pass** have a random fault that did nothing, such as a freeze of a frozen member. Three of 106 did so at aad84e86. The script now names them.
- **One more generated program never ended,** so it had no replay (seed 7310074, under ThreadSanitizer). It does that in 3 of 16 runs at aad84e86 too, and did in none of 25 on Linux.
  Its trace shows two nested calls of `sigprocmask` that save the old mask in one place, which leaves all signals blocked. We infer a race in the sanitizer. The check has no limit, and so waits for ever.

No test covers the skipped visit to a group's limits by itself, and nobody has counted races in a heap that is filled late.

# A memory budget passed, since a child's peak read zero

- **Found by:** A tester that ran about 95 episodes both here and on Linux, which was a model.
- **How it showed:** `time -f %M` on a child that holds 200 MB gave 204,000 kB on Linux and 0 in a guest, so a check for under 100 MB passed.
- **Cause:** The peak was raised only when a process asked for its own.
- **Fix:** A program takes pages unseen, but gives them back only by a call, an exec or its end. So its size is measured just before those (`mm/peak.rs`). Its control groups are measured then too, and after a file in memory shrinks.

| option | why not |
|---|---|
| the host's own `ru_maxrss` | It counts the kernel's pages and the host's read-ahead, starts anew in a fork of the cluster, and carries over when a host process is reused. So the host would show. |
| list the pages before every release | A program that grows while it frees would pay for its whole size at each `munmap`. |
| skip by the host's count of faults alone | The kernel's own faults make that bound pass the peak in any steady loop. It is kept, as a short cut that cannot change the result. |
| **let releases add up to 1/128 of the peak, or 256 KiB, before measuring** | chosen. The others were argued, and not built. |

A range counts by the pages that it really has, or each thread's stack of 8 MiB would cause a listing.

The first version was too slow, which was not foreseen. Pages that came and went kept the bound from faults growing, so the whole space was listed again and again. Now those that are
found in a released range explain their faults, and with free computing growth within the same 1/128 is not looked into. A program that holds 500 MiB, and maps, fills and unmaps 1 MiB 3,000 times, took:

| three runs each, in real seconds | charged | free |
|---|---|---|
| 4f9a60a0 | 2.3 to 2.7 | 2.1 to 3.2 |
| the first version | 6.2 to 7.7 | 6.5 to 9.3 |
| now | 2.3 to 2.5 | 2.2 to 2.8 |

That work showed a second fault. In a fork of the cluster the host counts faults from zero, and listing only a part let the old count be compared with the new. Any partial listing now forgets the old one first. It has no test.

- **Replay:** Measuring leaves no trace, and goes on in a replay, so a run that stops following has its peaks. Only a figure that a program is shown is logged. With free computing
  the measurements are exact, and when they are taken follows from the program's calls alone.
- **Tests:** `memory_peaks.c` and `cgroup_memory.c`, which Linux judges, and `memory::peaks_replay_and_are_exact_with_free_computing`.
- **Cost:** Each process has its pages listed at an exec and at its end, off the clock. A shell that runs `/bin/true` 2,000 times took 2.16 to 2.59 s of real time, against 1.95 to 2.17 s before, in alternating runs of a debug build on a busy host. That is about 0.14 ms for each.
- **Shared memory:** The first version left it out, as `VmRSS` does, so Python's `mmap.mmap(-1, size)` still passed any budget. Which of its pages a process has depends on the host's read-ahead within 64 KiB,
  so whole blocks count, up to what the memory holds.
- **Left:** [Pages that were only read from a file](pages-read-from-a-file-are-in-no-peak.md).

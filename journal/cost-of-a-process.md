# What a short process costs

**A shell's loop went from 0.88 of 4f9a60a0's speed to about 1.2, and Galera and Sentinel gained about a tenth.** Leases gained nothing that a race shows, and kubeadm was not raced.
[The aims for one core](cost-of-a-turn.md) are still missed. Figures are from an EPYC VM inside another, at a load of 150 to 600, so their ranges are wide.

## The roofline

*The loop* is `i=$(expr $i + 1); /bin/true` in `dash`: a `fork` and a `vfork` in each round. Its programs' own code is 7% of its samples, so its floor is plain Linux, which ran it 1.2 to 1.5 times as fast as 4f9a60a0.
Percent of samples before the changes below, in one profile each:

| | the loop | Sentinel |
|---|---|---|
| the host's handler for trapped `cpuid` and `rdtsc` | 16 | 4 |
| page faults | 16 | 14 |
| `mmap`, `munmap` and `mprotect` | 12 | 11 |
| the host's `fork` and `exit` | 11 | 4 |
| the sandbox's init, which opens page maps and reaps | 5 | 2 |
| `pread`, of headers and page maps | 3 | 2 |

**Sentinel is a test of `exec`,** which [we had denied](exec.md#short-lived-processes) by the share of `clone` alone. Its driver runs `timeout` and `redis-cli`, with 16 libraries, for each request.
The dynamic linker's own code has 11% of its samples, and the servers' executable 3%.

## What each change gained

The first four are from five races of `benches/interleave.py` on the loop, in which one build had each switched off in turn. Each is the median and the range.

| change | commit | gain |
|---|---|---|
| The dynamic linker's `cpuid`s are marked as it is mapped. A privileged instruction faults with no exit from the VM. | 8d5bbde2 | 1.16 (1.10 to 1.22) |
| A child's peak starts at what it was born with, and `mincore` shows that it has hardly grown. So most never ask the init for a page map. | ab32fc39 | 1.12 (1.06 to 1.12) |
| A forked child's `exec` moves to an emptied process, which has the kernel's pages and its files. Up to three are kept. | 6563b451 | 1.05 (1.04 to 1.19) |
| One read of a program's headers, 16 open files for 8, and no new mapping for a segment that the host shows already | dbf00b5b | 1.02 (1.00 to 1.06) |
| The kernel's image is in huge pages. Four races, with the call added from outside. | 9b807055 | about 1.04, and 1.02 on Sentinel |
| A busy `rdtsc` that a shift follows is patched. | a1cd473d | not raced; its signals were 0.2 to 0.6% of kubeadm |
| The agent reads a file of `/proc` in two calls, and not seven to nine. | 9dd438d3 | not raced; all such reads were 0.2 to 0.6% of kubeadm |
| No group's peak is measured when a child of `vfork` execs. | 3b209220 | not measured |
| A controller describes its API once as it starts, and not twice. | 5b85f381 | not raced; with all else, the command and agent of leases use 115 ms for 125 |

- **We had thought that patching `cpuid` would cost what it saves.** That holds for one site at a time. All at once it is three copied pages and one `mprotect`. A host that is not nested will gain less, and bare metal may lose those few microseconds. We had neither.
- **Huge pages help here though the sandbox forbids them.** They are still mapped as small ones, but 16 neighbours then come and go as one piece. In a plain program, 40 such faults and their unmapping took 70 to 100 µs, and not 220 to 330.
  The first trial in the agent showed nothing, since its allocator turns huge pages off for the whole process, and the host refused the call.
- **[Jumps for `rdtsc`](seals.md#jumps) had missed its commonest form.** The decoder gives `shl rdx, 32` a size in memory, so the instruction was taken for one that may fault.
  We first blamed the room below Go's programs, and wrote a jump that needs less. But kube-scheduler has room, so that was dropped before it ran.
  The probe in `counter.c` was now patched too, and could no longer tell that the trap is gone. Its two `nop`s moved in front of its shift, and its checks are the same.
- `mincore` does not see a page that the host has swapped out. So on such a host a child's peak can miss pages that it gained before its `exec` or end, if it has under 32 MiB of writable mappings.

## What lost, or was left

| | result |
|---|---|
| A peak from `statm`, with no listing at a program's end (da96a572) | 0.99 (0.97 to 1.04) on the loop, and it took in rewritten code. Reverted in 5437d2f5. |
| Keeping a program's libraries mapped in the emptied process, for the next run of it | Argued. By the profile it is about 7% of Sentinel, less what it takes to hide them until they are mapped again. A wild pointer must fault alike in a replay. |
| Copying a small parent's pages into an emptied process, in place of a `fork` | Argued. For `bash` that is hundreds of faults, and the pages would no longer be shared. |
| Tiny episodes that share a trunk | Not mended. 200 took 1.3 times the samples of `--fresh`. The largest parts were the agent's `openat` and `mkdir`, at 16% for 9, and the init, at 13%. |
| Guards and seals | Not changed. A RabbitMQ episode makes 220,000 `mprotect`s, for 6% of its samples. Of those 130,000 make one page read-only or runnable, so we take seals and closed pages to be most of them, and not guards. |

In a kubeadm episode, `mmap`, `munmap`, `fork` and `exit` together now have 2% of the samples, so little is left for it here.

## The totals

Gains over 4f9a60a0. The later commit also has that day's work on hand-offs and lanes, and its kernel's profile had not been remade.

| | races | before | 5437d2f5 | aim |
|---|---|---|---|---|
| the loop, in two series | 3, 3 | 0.89, 0.88 | 1.14, 1.27 (1.08 to 1.29) | 1 |
| Sentinel, in two series | 4, 5 | 1.01, 1.01 | 1.10, 1.11 (1.03 to 1.17) | 1.7 |
| Galera | 3 | 1.04 (0.98 to 1.05) | 1.19 (1.14 to 1.19) | 1.3 |
| Nomad | 2 | 0.95 (0.92 to 0.97) | 1.13 (1.12 to 1.13) | 1.3 |
| RabbitMQ | 1 | 1.06 | 1.09 | 1.3 |
| ZooKeeper | 2 | 1.05 (1.04 to 1.06) | 1.07 (1.07 to 1.08) | 1.3 |
| leases, in two series | 25, 25 | 0.99, 0.99 | 0.98, 0.99 (0.81 to 1.31) | 1 |

**Race builds from one file system.** In each first series the later build lay on a tmpfs and the others on a disk. For leases, its command and agent then used 13 ms more than the earlier one's, and from the disk 10 ms less.

# The disk, judged by real power cuts

This corrects the model of [write-back.md](write-back.md), which was built from ext4's documentation and never compared with it.

## The problem

Episodes run on Linux too showed a disk that was too kind. A write made during an `fsync` was always safe, any flush took 0.2 ms, no log ever
ended in zeroes, and a stored process id never named a live process. Each hides a common fault.

## The judge

`benches/power_cuts.py` runs 20 patterns on ext4 in Linux 6.1, and kills QEMU. Seven cuts of the 14 finite patterns at nine ages from 1 to 43 s, and 112 samples of each
endless one, gave 159 outcomes.

| model | outcomes that none of 200 seeds gave |
|---|---|
| 596ea74 | 44 of 159 |
| with zeroed tails, 40 s, and no help for a preallocated file | 3 of the 153 known then |
| f38524e | 0 of 159; the rarest came up under 8 seeds |

The three were a name that was lost after 5.5 s, since Linux rounds the journal's timer up, and two patterns in which a replaced file was all zeroes.

That last one we had believed impossible, and the manual said so. `auto_da_alloc` only starts the write. New blocks are marked unwritten until it ends, so a commit
in between has the rename and the size, and the mark's removal waits for the next commit. That is our reading of the cause; what was measured is zeroes after 11 of 96 cuts
of loops that flush another file. Here it needs a commit within 200 µs of the replacement, so a program that renames and goes idle is still safe. The next four cuts
gave six new outcomes, among them zeroes after a single such rename and after a group commit. The model gave all six unchanged.

The judge has limits. QEMU's disk keeps all that it was sent, so nothing here checks torn sectors or a disk's own cache. And the test is one way: it does not show
that all our outcomes are ext4's, or as frequent. The zeroed tail is certain on ext4 from 7 to 30 s, and comes up under about a sixth of the seeds.

The first rig gave each case an NVMe namespace. Mounts hung until a time-out, and files were written back within seconds. We guess that Linux gave so many idle
devices no share of the dirty limit. Partitions of one virtio disk have neither problem.

## A flush in flight

Only the second was built.

| option | |
|---|---|
| note the dirty pages, and save them when the flush ends | A page that is written again meanwhile needs a third copy, and every write must look for flushes. |
| save them when it begins, and keep the old copies until it ends | Writes are as before. Only a power loss looks at flushes, and puts their pages back. |

A flush ends by the disk's clock and not by its thread's, or a second flush that found nothing dirty could return while the first thread was still throttled.
The deadline is a fixed 40 s and not a draw: the seed already keeps what is younger, so a draw would add no outcome.

Reading the code found one more false pass. A power loss ends processes, which closes their files, and closing a file that had been emptied wrote it back.

## Reads

A set of uncached pages for each file is cheap, since it is empty until a power loss. The base is left cached: charging it would add waits to every start of every program.

## Process ids

With ids starting over at every boot, the Nomad example failed 1 run of 18: a client kills whatever has its old executor's id. That can happen on Linux, but a real
machine has far more processes to hide behind. So one boot in eight starts over, which is a guess and not a measured rate. The example now starts above its old ids, and passed 18 of 18.
We later repeated it on Linux 6.1 under QEMU. Nomad 1.6 ran a task, and its data folder was taken to a second boot, where `ns_last_pid` gave one of the agent's threads the old executor's id.
The agent died of `SIGKILL` as it started. So the fault is Nomad's. That run forced the id, and says nothing of how often it comes by chance.

## Private mappings

A write to a file did not show in a private mapping, since the kernel cannot see which pages the host has copied. It now compares each page with the file before
the write. That is wrong only for a page that was stored to and is still the same. Stores through shared mappings are unseen, and still do not show.

## What it costs

CPU time of f38524e over b5cb7ce, in development builds. The host was very loaded, so each pair ran at once on one core.

| episode | pairs | more CPU |
|---|---|---|
| Sentinel, eight members | 6 | 0.9% |
| etcd, eight members | 1 | 1.3% |
| Kubernetes eviction | 2 | 0.9% |

## What the comparison covers

[`benches/power_cuts.py`](../benches/power_cuts.py) compares this with ext4 on Linux 6.1, by killing QEMU. It cuts several patterns of writing at several ages,
and a test checks that seeds give each of [ext4's outcomes](../crates/cli/tests/disk/ext4-outcomes.txt). It does not check that ext4 gives all of theirs.
Seeds give rare outcomes more often than a real machine does. QEMU's disk keeps all that it was sent, so torn sectors are not compared.

## Close cases of a power loss

- A flush that the power cuts short promises nothing. `sync_file_range` keeps nothing, and an `O_DIRECT` write is safe after 6 s.
- As with ext4's `auto_da_alloc`, a file that is renamed over another has its data once the rename is safe. So has a file that was
  emptied, rewritten and closed, after the next commit. A file that is renamed to a new name has no such help, and nor has one whose blocks `fallocate` made.
  A commit that follows within 200 µs, such as an `fsync` of the folder, can overtake the data. The file may then be all zeroes, until the commit after that.
- At most a fifth of the member's `memory` is dirty, or held for a power loss. Past that, the oldest changes are made safe early,
  and later stores to those pages through a mapping are safe at once, [for up to a second](disk-ways.md#pages-that-were-left-open).
  A change to a name is also safe once there are 16,384 newer ones.
- Times are never lost.
- An overlay whose last mount goes with its namespace, or with the last file that is open in it, is flushed with no wait.
- A flush that is in flight at a freeze still holds back warps for its time, and covers its data only once the member thaws.

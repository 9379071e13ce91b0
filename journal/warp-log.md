# When the warp log is flushed

## The problem

Every warp must be logged before anything resumes, and an episode has a million of them. An `fdatasync` here takes about 190 µs,
with a tail of milliseconds, while a warp on one host otherwise takes 7 µs, or well under 1 µs on a loan.

## Options

Both are in the tree, and the first is a setting of the agent. These are single runs of 8,000 warps of a ring of sleepers at
b7f6742, on a shared 32-vCPU Xeon VM with ext4, at a load of about 64. Pauses are p50 / p99.

| | one host | four hosts | four hosts, plain barrier |
|---|---|---|---|
| flush before resume | 196 / 1,966 µs | 360 / 1,179 µs | 720 / 12,582 µs |
| store in a mapped page, and flush before anything leaves | 7 / 12 µs | 53 / 262 µs | 360 / 3,670 µs |

The plain barrier pays twice, once on the decider and once on the others. With the token, only the host that resumes flushes.

One log for a whole agent, with group commit, was not built. It shares a flush between clusters, but each pause still waits for one,
so it cannot get near the 50 µs that one host is allowed. A log for each cluster also needs no lock between clusters, and goes away
with its folder.

## Why the late flush is safe

A power loss kills every guest on the host, and a cluster that loses a host has failed. So the only way to tell the two options
apart is to have seen something that rests on a warp which the log then lacks. Output files, status and the verdict all wait for a
flush. `warps.rs` checks that against the segments alone, without the pages. That test cannot see whether the disk honoured the flush.

A page that was never flushed can be trusted after a crash of the agent but not after a reboot, so a log carries the host's boot id.
Without a closing mark, a log from an earlier boot is read as having lost its tail.

## Details that mattered

- Syncing the page itself would not do. The page is a ring, and the host may write back a later lap of it before the block that holds
  the earlier lap. A flush therefore moves the page's records to a segment, and syncs that.
- A store to a hole in a mapped file raises SIGBUS on a full disk, so pages are allocated when they are made. Segments claim space
  ahead, and a host that cannot claim more declines warps while those under way still fit.
- Records are stored as two differences in variable-length integers, about 6 bytes where a slot has 32.

## How a log ends

| what a log ends with | meaning |
|---|---|
| a closing mark | the cluster ended, and the log is whole |
| no mark, in the same boot of the host | the agent is running or has crashed; no guest here has run after a later warp |
| no mark after a reboot, or damage | the tail may be lost, and the cluster has failed |

A torn last block is harmless, since its records are still in the page.

# One model of a power loss

This replaces the model in [power-loss.md](power-loss.md). [ext4.md](ext4.md) compares it with real power cuts, and corrects it.

## The problem

There were two modes, and both gave wrong verdicts. A plain `kill` kept a write made 0.1 s before, so a missing `fsync` passed 40 runs
of 40. `lose_unsynced` dropped a write that was 50 minutes old, so RabbitMQ never booted again. The second mode was built to be stricter
than any real disk, and a verdict that no Linux machine would give is wrong in that direction too.

## What was chosen (4bab2c9)

ext4 with its defaults, under Linux's default write-back. It is modelled from their documented behaviour, and was not compared with
the images that a real disk is left with.

| question | options | chosen, and why |
|---|---|---|
| the order of names | each flush keeps only the names that it must; or one journal, of which a prefix survives | The prefix. The first catches more, but gives states that ext4 cannot. It also needed 60 lines to find what a change builds on, and the prefix needs none. |
| when data is safe | 30 s after each write; or 30 s after its file became dirty | By file, as Linux does. By write would need every version of a page, where this needs one. |
| write-back's timer | a kernel timer; or catching up before the next change | Catching up. A timer would end an idle spell for each dirty file. A test checks that a write adds no warp. |
| stores through mappings | copy the file at each flush; or keep pages read-only until the first store | Faults. `msync` must keep only its range, and a store must have an age. |
| `auto_da_alloc` | ignore it, and catch more; or model it | Modelled. Without it, `echo new > draft; mv draft state` would fail programs that are safe on ext4. |

Catching up is exact only if nothing changes unseen between the due time and the catch-up. A store to a page that is writable already
does just that, so the check also runs after every system call. It is one comparison.

Chance for each file alone would hardly ever lose everything, or nothing, on a disk with twenty dirty files. So a fifth of the
losses take all, and a fifth none.

## What it costs

CPU time from `benches/disk.py`, on a loaded 32-vCPU AMD EPYC VM:

| µs | 3e5d2b2, not tracking | 4bab2c9 | Linux, on ext4 |
|---|---|---|---|
| append 4 KiB and flush | 3.2 | 3.4 | 99 |
| overwrite 4 KiB and flush | 1.9 | 4.2 | 53 |
| store to each page in turn | 1.5 | 5.8 | 2.3 |
| store and `msync` | 0.5 | 16 | 41 |

The loads of `benches/databases.py` on one core, as medians of 5 to 11 alternating runs. Single runs vary by 10%.

| | 3e5d2b2, not tracking | a copy of each overwritten page | no copy of zeroes |
|---|---|---|---|
| PostgreSQL | 4.94 s; 4.84 s in the second series | 5.33 s; 5.09 s | 4.86 s, in the second |
| etcd | 2.31 s | 2.42 s | not run |

We expected PostgreSQL's log to be appends, which cost nothing. It fills each segment and each new block with zeroes first, so nearly
all its writes are overwrites.

The copies are in a slab of the store, and not in the kernel's heap, which would save a host call for each. A fork copies the heap, and the heap never shrinks.

## What we got wrong

- A file that was emptied, rewritten and closed first had its data written back 5 s later, and was left to chance until then. But any other
  file's `fsync` commits the truncation at once. Beside a database, `echo new > file` was then empty for 5 s, where ext4 leaves a few
  milliseconds. An old test showed it. The close now writes the data, and the size goes in the journal.
- A hole punched at the end of an unflushed append took away the page that was to carry the size, which no flush then saved. That was found by reading.
- The limit on dirty memory first wrote a file back like any other write-back, which makes its pages read-only. A million random stores to a mapped file of 600 MB,
  three times the limit, then took 59 s where they had taken 0.8. Such pages now stay writable, and their stores count as written. That takes 2.9 s, and 1.6 s on Linux.

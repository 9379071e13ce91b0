# Every way to the disk meets the same faults

This extends the model of [ext4.md](ext4.md).

## The problem

A tester, which was a model, found thirteen bugs of two shapes. In nine, some way to the disk went round a rule that a plain `write` and `fsync` obey under a fault
of the whole disk: a copy in the kernel, a mapping, an overlay, a fault of one path, or simply a large file. In four, a program was charged for the model's own upkeep.

## The judge

`disk_ways.py` crosses six ways of writing and five of reading with four doors (the plain path, a bind mount, an overlay and a hard link), and with faults of
the whole disk and of a path. Each case also has its control: an overwrite on a full disk, or a read of a cached page. All of its checks failed on the build before the fixes.

## Held flushes

A flush now takes its pages before any wait, and is *held* until its path's delay and any stall are over. Flushes end in the order in which they began only where
they share a file, since a slow path must not hold up the flushes of others. Whether it fails is drawn when the disk takes it, so that it meets the fault in force then.
A failed flush hands its pages on to a later one that has them too.

| option | |
|---|---|
| add the path's delay to the end of an ordinary flush | All flushes end in order, so it would slow every path. It does nothing for a stall. Rejected on paper. |
| draw the failure when the flush begins | A stall that gives way to `fail` would spare the flushes that it held. Rejected on paper. |
| hold it | Built. |

A shared volume has no disk, but had the same mistake in its record of what is not flushed. What changes during a path's slow flush now stays in that record.

## A stall

Seven places made data safe with no look at a stall. Most cannot wait where they are, as in the midst of a copy or a rename. So each does one of three things.

| what needs the disk | under a stall |
|---|---|
| a write or a copy past the limit on dirty pages, and a truncation of a file that is being written back | waits first |
| a store past that limit, a change past the journal's limit, and an overlay's copy of a file | is done in the cache, and its thread waits afterwards, as under Linux's `balance_dirty_pages` |
| what follows a close, a rename over a file, or an overlay's last mount | is put off until the stall ends |

One is left: a disk that has run out of inodes commits the journal to free those of removed files.

## Pages that were left open

Making room leaves mapped pages open, or a program that stores all over a large file would fault at nearly every store. They are now closed at the end of a system call: at once
if the file has at most a sixteenth of the dirty limit open, and otherwise a second after it last gave room. To close them in the midst of a call could undo what a copy had just opened.
Stores within that second are still safe at once. We did not measure what the closing costs a program whose mapped working set is over the limit.

## Where a file is

An overlay remembers its layers' folders, and a request is also matched at the same names in the layer that it reaches. For a file with several links, the names below the fault's path are searched,
off the clock. That costs real time by the size of that tree, at each request for such a file. An image's link that nobody has looked up is not found.
For a file on the disk, the fault's path is now looked up with no lease of a shared volume, since a store cannot wait.

## Copies of mapped pages

While a fault hinders reads, a call that reads or writes data first fetches all the uncached pages of its buffers. That is more than Linux fetches for a socket that takes only a part.
With a sound disk it does not wait, and the pages that it took count as cached, as for `sendfile`. To stop a copy at such a page and go on afterwards would need work in every kind of socket and pipe.

## What was removed

Removed and truncated data was held within a fifth of the memory. But to keep it takes no memory that the member did not have already. So the bound is now on the sum: files and what is held
take at most a fifth of the memory more than the files ever did. That is the same peak as before. A large truncation copies its pages in pieces and frees each, which takes real time and is off the clock.
To hold all for its 6 s would let a loop that writes and removes a large file fill the host.

## Upkeep

Write-back, making room and copying a frozen chunk are off the clock. After a fork, a checkpoint or a move, a process gets back the page tables of its shared memory and mapped files when it next runs.
To do that in the fork itself would slow every fork by the processes that never run. Code and private mappings of unchanged files still fault on the clock.

The allocator's lists cover ranges of sizes, and it searches a whole list before the next. Blocks of up to a page are now rounded up to the start of a range, which wastes up to a fifth of those over 256 bytes.

One run of each of the tester's scripts, in a development build on a crowded host:

| on the member's clock | as the tester reported it | now |
|---|---|---|
| the latest heartbeat after 700 MiB were removed | over 100 ms late | 0.0 ms late |
| 4,096 scattered writes, with a checkpoint every 3 s | 5 to 8 times as long after one | 35 to 54 ms throughout |
| a pass over 512 MiB of shared memory after a move | some 80 times as long | 5.3 ms, beside 3.5 to 5.5 ms |

## What it costs

A delay of a path now takes real time, as one of the whole disk does. No format changed.

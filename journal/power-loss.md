# What a power loss takes

**Replaced** by [write-back.md](write-back.md), which [ext4.md](ext4.md) corrects.

## The problem

`lose_unsynced` must catch a program that forgets to flush, and must not blame one that is safe on real disks. POSIX
promises too little to be the judge, and ext4 keeps too much: any flush there commits every earlier rename.

## Which names survive

| model | result |
|---|---|
| POSIX: a name lasts only if its own folder was flushed | etcd came back from its first power loss with none of its 50 acknowledged keys. Nothing flushes the folder that holds its data folder. |
| ext4's journal: any flush keeps all earlier changes to folders | Not built. A missing flush after a rename would be hidden by the next write to any log. |
| a flush keeps the file's name and the names above it, or all of a folder's entries | Chosen. etcd passes, and the careless ways to replace a file are caught. |

The first is the chosen model with the two lines that add a file's ancestors taken out of `journal.rs`.

Changes to folders go in a list, and a power loss undoes it backwards. A flush removes the changes that it covers and the
earlier ones that they build on. Our first idea of "build on" was the same name or the same inode. That loses a file that
was durable all along: move it out of a folder, remove the folder, and flush the parent. The removal is kept, and the
undo puts the file back into a folder that is gone. Two moves of folders could likewise be undone into a loop. A test
that shuffles 100 small trees at random failed on that first version. With both rules added, it and 7,000 more trees pass.

## How contents are put back

We first kept a second copy of each flushed file, and copied the changed ranges into it at each flush (e874ce8, replaced
in a9665de). It is the obvious design, and we guessed that it would cost about a second write. `benches/disk.py`
gave this CPU time for 4 KiB and an `fdatasync` in a file of up to 64 MiB, with a development build on a shared 32-vCPU
Intel Xeon VM under load:

| | append | overwrite | extra memory |
|---|---|---|---|
| no tracking | 3.5 µs | 3.1 µs | none |
| a second copy | 345 µs | 534 µs | all that was flushed |
| keeping the overwritten bytes | 61 µs | 67 µs | what was overwritten since the last flush |
| the same, with a flag on inodes that the list of changes mentions | 3.7 µs | 8.3 µs | the same |

The time of the second copy was not inherent: it asked the host where each run of data ends, which takes as long as the
run, and short copies no longer ask. Its memory was, and a fork would have copied every file twice. The remaining 58 µs
was each flush reading the whole list of changes, which the benchmark's temporary files had filled.

Tracking is now nearly free for `write`, but not for a file that is mapped shared and writable. Stores are unseen, so such
a file is copied whole at each flush. That is why tracking is on only where an episode can use it. It is also why a mapping
counts as writable by its protection and not by its descriptor: etcd maps its database read-only from a writable one.

## No background writeback

Linux writes dirty pages back within about 30 s, and we chose not to, so that a missing flush shows however long the
episode waits. The first run of the Patroni example met the other side of that. PostgreSQL never flushes
`postmaster.opts`, and it was lost two minutes after it was written. Patroni reads that file to repeat the server's
settings in crash recovery, so `wal_log_hints` went off, and the old primary never caught up. On Linux this needs a power
loss soon after a start. The example now turns on data checksums, with which `pg_rewind` does not need that setting.

# Some seeds keep an unflushed append that is 12 s old (not changed)

- **Found by:** A tester that [compared verdicts with Linux](../comparison-with-linux.md), which was a model.
- **How it showed:** Redis with `appendfsync no` kept its data through a power loss in 5 runs of 31. Three cuts of ext4 never did.
- **Question:** Whether Linux with its defaults can do that, though `dirty_expire_centisecs` is 30 s.

It can. On Linux 6.1 under QEMU with 1 GiB, a program wrote and flushed 60 MiB on ext4, appended 9,000 bytes to another file with no flush, and lost power 12 s later.

| beside that | kept whole | our reading of why |
|---|---|---|
| nothing | 0 of 3 | |
| the file was created, empty, 28 s before the append | 0 of 3 | We had guessed that this starts the 30 s. |
| the file was written and flushed 28 s before the append | 3 of 3 | The 30 s count from when the inode became dirty, and `fsync` does not restart them. |
| another process wrote 120 MiB to another file | 3 of 3 | Past `dirty_background_ratio`, files of any age are written. |
| the writer was in a control group of its own, with `memory` and `io` | 3 of 3 | A group's share of that threshold follows its recent write-back, so a quiet one has none. |

The last row needs no other change to the program, and is how a service manager may run it. The same loss is thus kept on one Linux machine and not on another,
and so the seed decides. The model does not ask which of these holds in a member: it keeps young data under some seeds also where the first row applies.
A test that needs the loss every time says `lose_unsynced = true`.

- **Not taken:** Keeping only data that is 30 s old or in a flush. That would rule out three rows of the table, and with them the torn logs that they can leave.

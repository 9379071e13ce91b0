# With free computing, loads from a grown mapping are in no figure

**Found by** a tester of the latest fixes, a model.

**How it showed.** A program mapped 1 GiB of a small file as LMDB does, grew it to 64 MiB and read it all, and its size was 2 MiB.

**Cause.** [Loads are trapped](free-computing-counts-no-page-read-from-a-file.md) only in what the file had when it was mapped, and the kernel's own loads open nothing.

**Fix.** **Open.** There was no time for an attempt.

**Test.** Its script, in `reproducers/open`.

**Cost.** None yet.

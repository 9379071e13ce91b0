# With free computing, loads from a grown mapping were in no figure

**Found by** a tester of the latest fixes, a model.

**How it showed.** A program mapped 1 GiB of a small file as LMDB does, grew it to 64 MiB and read it all, and its size was 2 MiB. So it was after it had passed a mapping to `write`.

**Cause.** [Loads were trapped](free-computing-counts-no-page-read-from-a-file.md) only in what the file had when it was mapped, and the kernel's own loads open nothing.

**Fix.** The pages that a large mapping gains with its file start absent too, also after a truncation. The bytes that a write or a send takes from absent pages count, and those pages stay absent.
The kernel's other loads still do not count, since a replay makes other ones.

**Test.** `memory::loads_from_mapped_files_count_with_free_computing_too`, with a new case in `memory_peaks.c` that fails without the fix. Linux judges that program.

**Cost.** A fault for each 64 KiB of what has grown, in real time only.

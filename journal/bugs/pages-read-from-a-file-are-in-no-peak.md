# Pages that were only read from a mapped file are in no figure of memory

- **Found by:** A tester of other models' fixes, which was a model.
- **How it showed:** Of 34 ways to hold and give back 64 MiB, six gave a peak of zero where Linux gave 64 MiB.
- **Mended:** Four of them: stores to a shared mapping of a file on the disk, and stores that a truncation or a hole took away, shared or private. `memory_peaks.c` has them, and Linux judges it.
- **Left:** The two that only read. The host maps pages around each fault, by what its own cache holds and in folios of its own size, and a fork of the cluster forgets them.
  So that count would show the host under free computing. To fault at each first read would hide it, at a few microseconds for each block of every library. Neither was built.

# Pages that were only read from a mapped file were in no figure of memory

- **Found by:** A tester of other models' fixes, which was a model.
- **How it showed:** Of 34 ways to hold and give back 64 MiB, six gave a peak of zero where Linux gave 64 MiB. Four were stores, and were mended first. Two only read.
- **Cause:** The kernel never hears of a load. The host knows, but maps pages around each fault by what its own cache holds, which must not show under free computing.
- **Fix:** With charged computing the figures already come from the host and are recorded. So there `mm/file_pages.rs` lists the pages of files in the host's page map: for each figure,
  and before a release, a truncation, an `mprotect` or a fork of the cluster. `VmRSS` has them too, and shared memory, as on Linux. The wrong guess had been that one count must serve both kinds of computing.
- **Test:** `memory_peaks.c`, which Linux judges.
- **Cost:** COST
- **Left:** [Free computing](free-computing-counts-no-page-read-from-a-file.md). A process that maps under 4 MiB of files and was never listed for another reason leaves them out, which spares most short commands a request to the sandbox.
  Pages that a write to the file, or a `MAP_FIXED` over them, takes away between two listings are missed.

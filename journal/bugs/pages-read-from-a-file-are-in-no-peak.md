# Pages that were only read from a mapped file were in no figure of memory

- **Found by:** A tester of other models' fixes, which was a model.
- **How it showed:** Of 34 ways to hold and give back 64 MiB, six gave a peak of zero where Linux gave 64 MiB. Four were stores, and were mended first. Two only read.
- **Cause:** The kernel never hears of a load. The host knows, but maps pages around each fault by what its own cache holds, which must not show under free computing.
- **Fix:** With charged computing the figures already come from the host and are recorded. So there `mm/file_pages.rs` lists the pages of files in the host's page map: for each figure,
  and before a release, a truncation, an `mprotect` or a fork of the cluster. `VmRSS` has them too, and shared memory, as on Linux. The wrong guess had been that one count must serve both kinds of computing.
- **Test:** `memory_peaks.c`, which Linux judges.
- **Cost:** About 70 µs of real time for a reading of `/proc/self/stat` that is not cached: 3,000 took 425 to 462 ms, against 188 to 271. That is a debug build against a release, three alternate runs on a crowded machine.
  1,500 short commands took 1.7 to 2.8 s against 1.6 to 2.0, and 100 starts of Python 3.3 to 3.5 against 1.7 to 3.4, which is too noisy to give a figure.
  The kubeadm test took 392 s against 292 at 2e82ad86, in one pair of runs side by side. That too is debug against release, and has every change since, so the share of this one is not known.
- **Left:** [Free computing](free-computing-counts-no-page-read-from-a-file.md), which was mended later. A process that maps under 4 MiB of files and was never listed for another reason leaves them out, which spares most short commands a request to the sandbox.
  Pages that a write to the file, or a `MAP_FIXED` over them, takes away between two listings are missed.

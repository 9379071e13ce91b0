# With free computing, pages that were only read from a mapped file were in no figure

**Found by** the model that mended [the same with charged computing](pages-read-from-a-file-are-in-no-peak.md).

**How it showed.** A process that read 64 MiB through a mapping had a peak of almost nothing.

**Cause.** Only the host knows of loads, and its answer depends on its cache and its folios. A free run must be the same on every host.

**Fix.** With free computing, a mapping of 4 MiB of data or more starts absent, as one of an uncached file does. A fault opens and counts 64 KiB, which is what Linux maps around one. Pages that the process then copies count once.
[Code came later](free-computing-counts-no-page-of-code.md). The rest of a run that is opened whole, because the process has over 4,000, is left out.

**Test.** `memory::loads_from_mapped_files_count_with_free_computing_too`, which runs `memory_peaks.c`. Linux judges that program.

**Cost.** A fault for each 64 KiB, in real time only.

**What failed, or was rejected.** Rounding the host's answer to blocks, on paper. Hosts with large folios map more than a block, and the kernel's own loads would count.

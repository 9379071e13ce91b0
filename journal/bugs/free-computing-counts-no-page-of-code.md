# With free computing, code is in no figure of memory

**Found by** the model that mended [the same for data](free-computing-counts-no-page-read-from-a-file.md).

**How it showed.** A process that has run through 64 MiB of code has a peak of 96 kB.

**Cause.** Code is never absent, and nor is what the kernel maps of a program as it starts it.

**Fix.** **Open.**

**Test.** Its script, in `reproducers/open`.

**Cost.** None yet.

**What failed, or was rejected.** Absent code was not built. Marks, wires, patches and shadows all change the protection of code on the host, and read and write it there, and each would have to learn of absent pages.

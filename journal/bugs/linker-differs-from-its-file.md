# The dynamic linker's code differs from its file

- **Found by:** A model that [tried to break the changes for speed](../breaking-the-speed-changes.md).
- **How it showed:** 74 bytes of glibc's linker differ, also in a new executable mapping of it. On Linux and 159198b6 none do.
- **Cause:** 8d5bbde2 marks its 37 `cpuid`s as it is mapped.
- **Left:** All of it. The marks are there from the start, so a checksum stays the same, and only a comparison with the file shows them, as with [telltales](../telltales.md).
  They [gain 1.16](../cost-of-a-process.md#what-each-change-gained) on a loop of processes. [A wire](patched-calls-fail-a-self-check.md) would add faults to every program's start.

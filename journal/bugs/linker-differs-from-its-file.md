# The dynamic linker's code differed from its file

- **Found by:** A model that [tried to break the changes for speed](../breaking-the-speed-changes.md).
- **How it showed:** 74 bytes of glibc's linker differ, also in a new executable mapping of it. On Linux and 159198b6 none do.
- **Cause:** 8d5bbde2 marks its 37 `cpuid`s as it is mapped.
- **Fix:** That commit is taken out, and each `cpuid` traps on the host again.
- **Test:** `telltales::the_dynamic_linker_reads_as_its_file_does`.
- **Cost:** The marks had [gained 1.16](../cost-of-a-process.md#what-each-change-gained) on a loop of processes. It was not measured anew.
- **Rejected on paper:** [A wire](patched-calls-fail-a-self-check.md), which would add faults to every program's start.

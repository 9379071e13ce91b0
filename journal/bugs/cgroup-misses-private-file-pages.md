# A control group missed the private pages of files

- **Found by:** The tester of the known bugs, which was a model.
- **How it showed:** A process held 300 MiB under a limit of 100 MiB.
- **Cause:** Only anonymous regions were counted.
- **Fix:** [The one count](branches-escape-memory-cap.md) lists every private range that has been writable.
- **Test:** `private_pages_count_whatever_their_mapping` in `cgroup_memory.c`.
- **Cost:** None measured.

# Memory that was made read-only was not counted

- **Found by:** The tester of plain use by the manual, which was a model.
- **How it showed:** A process held 300 MiB under a limit of 100 MiB, and at the member's cap a bystander was killed first.
- **Cause:** Only regions that were writable just then were counted.
- **Fix:** [The one count](branches-escape-memory-cap.md) lists every private range that has been writable.
- **Test:** `private_pages_count_whatever_their_mapping` in `cgroup_memory.c`, and `memory::every_kind_of_memory_counts_against_the_process_that_took_it`.
- **Cost:** None measured.

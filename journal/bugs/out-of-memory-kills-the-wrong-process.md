# A small supervisor was killed for its worker's memory

- **Found by:** The tester of what a guest stores and computes, which was a model.
- **How it showed:** The worker had stored to 600 MiB of private mappings of a file.
- **Cause:** The agent counted those pages, and the choice of a victim did not.
- **Fix:** [The one count](branches-escape-memory-cap.md) decides both. Shared memory counts for the processes that have touched it.
- **Test:** `memory::every_kind_of_memory_counts_against_the_process_that_took_it`.
- **Cost:** None measured.

# Anonymous shared memory escaped the memory cap

- **Found by:** The tester of what a guest stores and computes, which was a model.
- **How it showed:** A process held 1,000 MiB in a member of 256 MiB, and passed.
- **Cause:** Such pages counted only against the sum of all caps, so an unused disk was lent to them.
- **Fix:** [The one count](branches-escape-memory-cap.md) has each piece of shared memory whole, by seeking its data in the memory file.
- **Test:** `memory::every_kind_of_memory_counts_against_the_process_that_took_it`.
- **Cost:** The filter allows `lseek` on that file. Memory files keep their own documented cap.

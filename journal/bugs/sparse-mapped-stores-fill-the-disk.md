# 13 MiB of mapped stores filled a disk of 4 GiB

- **Found by:** The tester of what a guest stores and computes, which was a model.
- **How it showed:** A table of 32 GiB with 2,000 scattered records got `SIGBUS`.
- **Cause:** After a few neighbouring pages, or 8,192 runs, a store opened a whole chunk of up to 8 MiB, and all of it counted as data.
- **Fix:** A store opens ahead only a 32nd of the run that ends at it.
- **Test:** `stores_to_a_sparse_file_take_only_their_pages` in `memory_files.c`.
- **Cost:** Filling a file in order through a mapping takes more faults in its first 2 MiB. Not measured.

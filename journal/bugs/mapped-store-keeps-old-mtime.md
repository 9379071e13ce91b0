# A mapped store changed a file and not its times

- **Found by:** The tester of what a guest stores and computes, which was a model.
- **How it showed:** A store through a new mapping, ten seconds after the last, moved neither time.
- **Cause:** Only the store that made a page dirty stamped the file.
- **Fix:** Each space knows the pages that it has stored to since they were mapped or written back, and any other store stamps the file. A child starts with none. Faults that only the host causes still stamp nothing.
- **Test:** `each_mapping_stamps_the_file_at_its_first_store` in `memory_files.c`.
- **Cost:** More faults for a new mapping of dirty pages. Not measured.

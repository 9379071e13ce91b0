# Each `munmap` of a large file listed every mapped file

- **Found by:** A tester of other models' fixes to guests, which was a model.
- **How it showed:** With 1,000 segments mapped, to map another, read its head and unmap it took milliseconds of real time.
- **Cause:** The whole length of a file's mapping counts as released, so each such call measures the peak, and each measurement listed all mapped files.
- **Fix:** The call still measures, but [the list is kept while it is near](each-reading-of-memory-lists-a-whole-mapped-database.md).
  5,000 such mappings now take 0.76 s, against 0.54 s with no other segment, and read as 101 ms against 63 on Linux. That is one run of a debug build.
- **Test:** `reproducers/mended/mapped-files-are-listed-again-and-again.sh`: the run read 317 MiB before, and 38 after.
- **Cost:** As there.
- **Left:** All mappings are still listed for each such call in a process that has used under 32 MiB of files, or if the new mapping's used pages are over 1/256 of the list. That follows from the rule, and was not measured.

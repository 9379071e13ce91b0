# Sending a mapped file met no fault of the disk

- **Found by:** A tester, which was a model.
- **How it showed:** With every read failing, `send` delivered a mapping whose pages were not cached.
- **Cause:** The kernel cannot wait in the midst of a copy, so it read such pages with no word to the disk.
- **Fix:** A call that reads or writes data [fetches its mapped buffers first](../disk-ways.md#copies-of-mapped-pages), and gives `EFAULT` if that fails.
- **Test:** `disk_ways::failing_reads`.

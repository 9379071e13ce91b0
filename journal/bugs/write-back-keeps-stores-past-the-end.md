# Stores past a file's end outlasted a write-back

- **Found by:** The tester of the core, which was a model, in 3 of 1,300 random programs of mappings.
- **How it showed:** A program stored past the end of a file, in the last page of a shared mapping, and flushed the file. On ext4 it then read zeroes there, and in a guest its own bytes.
- **Cause:** Only the file's growth cleared that tail. Linux also clears it when it writes the page back, except on tmpfs.
  Two of the three began that with `POSIX_FADV_DONTNEED`. Reading the code showed more: `msync` of a range with a hole flushed nothing, where Linux flushes the rest and then gives `ENOMEM`.
- **Fix:** A write-back clears the tail of a last page that is open to stores, if it holds anything, and so does that advice. [So does `sync_file_range`](sync-file-range-keeps-stores-past-the-end.md). `msync` reports a hole last.
- **Test:** `a_write_back_clears_what_is_past_the_end` in `memory_files.c`.
- **Cost:** One read of under a page for each such write-back. Not measured.

# Stores past a file's end outlasted `sync_file_range`

- **Found by:** A model, reading the fix for [other write-backs](write-back-keeps-stores-past-the-end.md).
- **How it showed:** After `SYNC_FILE_RANGE_WRITE`, ext4 shows zeroes past the file's end in the last page of a shared mapping. A guest showed the program's bytes. A range whose end overflows was accepted.
- **Cause:** The call only checked its arguments.
- **Fix:** It clears that tail, and refuses such a range. It still makes nothing safe from a power loss, as Linux promises nothing there either. The tail is no part of the file.
- **Test:** `a_write_back_clears_what_is_past_the_end` in `memory_files.c`. **Cost:** a read of under a page, if the last one is open to stores.

# A private page that was stored to was overwritten by a later `write`

- **Found by:** The tester of the known bugs, which was a model.
- **How it showed:** A snapshot, taken by storing each page's first byte back, changed with its file.
- **Cause:** The kernel could not see which pages the host had copied, so it compared their bytes with the file's.
- **Fix:** A private mapping is a private view of wherever the file's pages are, so the host does what Linux does. When a chunk moves, the process's `pagemap` says which pages to keep. The comparing, and the copies before each change, are gone.
- **Test:** `a_private_page_is_its_own_only_by_a_store` in `memory_files.c`. Half of the snapshot in `generations.py` is now stored with equal bytes.
- **Cost:** Kept pages are no longer shared with relatives. Not measured.

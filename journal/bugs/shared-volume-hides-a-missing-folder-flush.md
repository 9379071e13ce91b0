# A shared volume hid a missing flush of a folder

- **Found by:** The tester of verdicts, a model.
- **How it showed:** A store made a name and then flushed an overwrite of its log. A power loss failed it on its own volume, and passed on a shared one.
- **Cause:** Any flush there cleared the debt for names.
- **Fix:** Only one that would commit a disk's journal does: of a folder, of a file whose name or size has changed, or an `fsync` of a dirty one.
- **Test:** `only_a_flush_that_needs_the_journal_saves_the_names_of_a_shared_volume`.
- **Cost:** An `fdatasync` that only fills a hole commits on a disk, and leaves the debt here.

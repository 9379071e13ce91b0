# An image lost the files after a folder or link with a size

- **Found by:** The second tester of clients, which was a model.
- **How it showed:** Later entries were skipped with no error, and a folder in the oldest form became a file. The layers were made for the test: no
  builder is known to write them.
- **Cause:** The size in a header was taken for contents, whatever the kind.
- **Fix:** Links, folders, devices and FIFOs have no contents, and kind NUL with a final slash is a folder, as in Go's `archive/tar`.
- **Test:** `archives::only_files_have_contents_whatever_size_a_header_gives`.
- **Cost:** Cached images are unpacked once more.

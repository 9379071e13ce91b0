# A private mapping kept truncated bytes for good

- **Found by:** The tester of what a guest stores and computes, which was a model.
- **How it showed:** After a cut inside a page, the mapping missed every later write to that page.
- **Cause:** The page was compared with a file that had already shrunk, and so was taken for one that the program had changed.
- **Fix:** That of [the overwritten copy](private-copy-is-overwritten-by-write.md).
- **Test:** `a_private_page_is_its_own_only_by_a_store` in `memory_files.c`.
- **Cost:** None measured.

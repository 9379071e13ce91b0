# A private mapping missed stores through a shared one

- **Found by:** The tester of the known bugs, which was a model.
- **How it showed:** A page that was never stored to kept its old bytes.
- **Cause:** Private mappings were given copies before a page was opened to shared ones.
- **Fix:** That of [the overwritten copy](private-copy-is-overwritten-by-write.md).
- **Test:** `a_private_page_is_its_own_only_by_a_store` in `memory_files.c`. `generations.py` no longer exempts such stores.
- **Cost:** None measured.

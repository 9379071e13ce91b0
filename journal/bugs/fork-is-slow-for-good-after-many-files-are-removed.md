# `fork` was slow for good after many files were removed

- **Found by:** A tester, which was a model.
- **How it showed:** After 15,000 files were removed, a `fork` of a process with 2,000 mappings took 30 times as long on the clock.
- **Cause:** The kernel's allocator searched a list of thousands of holes that were just too small, at each allocation.
- **Fix:** Blocks of up to a page are [rounded up](../disk-ways.md#upkeep), so that the first hole of a list fits.
- **Test:** `disk_ways::removed_files_slow_no_fork`.

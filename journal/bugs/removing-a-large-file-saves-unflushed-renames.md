# Removing a large file made earlier renames safe

- **Found by:** A tester, which was a model.
- **How it showed:** A rename with no `fsync` of its folder outlasted `lose_unsynced` if a file of 256 MiB was removed after it.
- **Cause:** Removed and truncated data counted against a fifth of the memory, and the journal was committed to free it.
- **Fix:** It is [kept until new data needs its room](../disk-ways.md#what-was-removed).
- **Test:** `disk_ways::large_removals`.

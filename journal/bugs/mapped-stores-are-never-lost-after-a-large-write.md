# After a large write, stores through a mapping were never lost

- **Found by:** A tester, which was a model.
- **How it showed:** Ten minutes after a write of 256 MiB, a store with no `msync` to another file outlasted `lose_unsynced`.
- **Cause:** Pages that were written back to make room stayed open to stores. They were clean, so no write-back closed them.
- **Fix:** They [are closed](../disk-ways.md#pages-that-were-left-open) at the end of the call, or a second later if they are many.
- **Test:** `disk_ways::stores_after_pressure`.

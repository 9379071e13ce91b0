# A timer was late after a large file was removed

- **Found by:** A tester, which was a model.
- **How it showed:** Six seconds after 700 MiB were removed, a heartbeat of another process was over 100 ms late.
- **Cause:** The next call of any process did the write-back that had fallen due, and was charged for it.
- **Fix:** That work is [off the clock](../disk-ways.md#upkeep).
- **Test:** `disk_ways::no_later_call_pays_for_a_removed_file`.

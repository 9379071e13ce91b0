# A flush under a stall or a slow path saved later writes

- **Found by:** A tester, which was a model.
- **How it showed:** A log that confirms the records which were appended during its `fsync` passed a power loss under `flush` with a `path`, or under `stall`.
- **Cause:** The flush waited first, and took its pages afterwards.
- **Fix:** It takes its pages at once, and is [held](../disk-ways.md#held-flushes) until the disk takes it.
- **Test:** `disk_ways::late_writes`, `late_failure`, and `compose::ledger::a_slow_flush_of_a_shared_volume_covers_no_later_change`.

# A checkpoint made a job miss its deadline

- **Found by:** A tester, which was a model.
- **How it showed:** After each checkpoint, scattered writes to a file took 5 to 8 times as long on the clock.
- **Cause:** A fork freezes the files. The next write to each chunk copied it, and was charged for that.
- **Fix:** The copy is [off the clock](../disk-ways.md#upkeep).
- **Test:** `disk_ways::a_fork_slows_no_pass_over_shared_memory_or_a_file`.

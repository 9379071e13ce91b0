# Fault lines that Go's `bufio` cut were not joined

- **Found by:** A tester of recent fixes, which was a model.
- **How it showed:** A goroutine wrote 400 valid lines to one file, and `Flush` failed with `EINVAL` after some had been applied.
- **Cause:** A line's start was kept for its thread, and a goroutine may come back from a blocking write on another.
- **Fix:** It is kept for the process, on each open file.
- **Test:** `mishaps::no_fault_at_the_end_of_a_long_write_is_lost_or_taken_for_another`.
- **Cost:** Threads that write cut lines to one open file at once get them mixed, as in any file, and refused.

# A fault line that never ended let the episode pass

- **Found by:** A model, by reading [the fix that holds such lines](last-fault-of-a-long-write-is-dropped-silently.md).
- **How it showed:** A driver wrote 1,024 bytes whose last fault had no newline, and slept or exited with no `close`. The write succeeded, the fault never happened, and the episode passed with a notice.
- **Cause:** Only the guest's kernel knew of the line.
- **Fix:** It tells the agent when a line begins to wait and when it is taken up again. One that still waits at the end, or was refused at an exit or a power loss, is a missed fault, so the episode is `incomplete`.
- **Tests:** `mishaps::a_fault_whose_line_never_ends_is_missed`. `no_fault_at_the_end_of_a_long_write_is_lost_or_taken_for_another` has a writer that exits in mid-line, and expected a pass. It now expects the miss, and checks all that it did.
- **Cost:** A driver that never flushes its stream, and is in mid-line at the end, gets no pass.
- **On the old code:** The new test fails at its own assertion on a build of a6def2a0.

# A whole fault line was dropped after a failed probe

- **Found by:** A model that tested the fixes to verdicts.
- **How it showed:** A driver read a failed command's output from a pipe, and later wrote its own fault with no newline.
- **Cause:** [The fix for pipes](half-a-fault-line-behind-a-pipe-is-obeyed.md) took all that such a process wrote for cut.
- **Fix:** The text must end in the byte that the cut input did. A filter that changes that byte is not covered.
- **Test:** `a_stop_may_come_with_a_kill_and_a_whole_line_after_a_failed_probe`.

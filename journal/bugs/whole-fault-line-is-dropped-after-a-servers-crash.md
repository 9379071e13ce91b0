# A whole fault line was dropped after a server's crash

- **Found by:** The tester of the fixes to verdicts, a model.
- **How it showed:** A driver had read to the end of a crashed server's indented JSON. Its later faults that ended in `}` were missed.
- **Cause:** [The fix for sockets](half-a-fault-line-behind-a-socket-is-obeyed.md) took that one byte for a whole tail, and kept it for good.
- **Fix:** A connection's short last line must hold the whole fault, and data from another connection ends the suspicion.
- **Test:** `the_last_brace_of_a_crashed_servers_reply_cuts_no_fault_line`.
- **Cost:** None.

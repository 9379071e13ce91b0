# A tiny receive buffer could close a window for good

- **Found by:** A model that read the code for leads.
- **How it showed:** With `tcp_rmem` raised, a connection whose `SO_RCVBUF` was then set to the least never took data again.
- **Cause:** The window was rounded down to its unit, which was agreed for the large buffer.
- **Fix:** An open window is at least one unit.
- **Test:** `a_buffer_smaller_than_the_windows_unit_still_takes_data` in the stack's `lifetimes.rs`.
- **Cost:** None.

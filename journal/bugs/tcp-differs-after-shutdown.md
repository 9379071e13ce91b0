# TCP differed from Linux after `shutdown`

- **Found by:** The tester of the core, which was a model, in 8 of 1,500 random sequences of calls.
- **How it showed:** In six, a short write to a peer that had shut its sending half came 40 ms late. In two, a socket with no connection was not readable after `shutdown`.
- **Cause:** A bare FIN counted as a reply, so acknowledgements waited for the next one, and Nagle's rule held the peer's writes. Linux counts only data.
  And Linux heeds a `shutdown` that it refuses with `ENOTCONN`, even in a connection that the socket makes later.
- **Fix:** Only data is a reply. A socket keeps such a `shutdown` until it is disconnected.
- **Test:** `a_shutdown_is_no_reply` and `a_refused_shutdown_counts` in `net_tcp.c`.
- **Cost:** None.

# `connect(AF_UNSPEC)` on a TCP socket left no error, and kept its port

- **Found by:** A model, as a lead.
- **How it showed:** On Linux the socket then polls as in error, and its next read, write or `SO_ERROR` gives `ECONNRESET`. A guest gave `ENOTCONN`, `EPIPE` and 0. A port from binding to zero stayed taken,
  so a listener with connections could not listen again. Reading the code showed that a caller who waited in `connect` would begin another connection.
- **Cause:** The error went with the connection's state, only UDP gave up its port, and a wait repeated the whole call.
- **Fix:** The socket keeps the error until it is reported, or it connects or listens again. As on Linux, it gives up a port that the program did not name, and so does a listener that is shut down
  and a `connect` that reports a failure. A wait only asks for the outcome.
- **Test:** `a_dissolved_connection_is_reported_once` and the two after it in `net_tcp.c`. **Cost:** none known.
- **Later:** [A waiting reader](dissolved-connection-gives-a-waiter-its-error.md) got the wrong error, and [a port was given up too late](port-bound-after-a-refusal-is-lost.md).

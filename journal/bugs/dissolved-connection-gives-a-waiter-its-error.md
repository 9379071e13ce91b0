# A caller who waited on a dissolved connection took its error

- **Found by:** A model, as a lead.
- **How it showed:** After `connect(AF_UNSPEC)` by another thread, a blocked reader got `ECONNRESET`. Linux 6.1.197 and 7.3 give it `EPIPE`, and keep `ECONNRESET` for the next call.
  If the socket had connected again by then, the reader went on to wait for the new connection's data.
- **Cause:** A wait only repeated its attempt.
- **Fix:** As on Linux, a socket counts its dissolutions, and a wait to read or to connect ends with `EPIPE` if that count has changed. A blocked writer gets `ECONNRESET` on Linux too.
- **Test:** `and_a_wait_to_read` in `net_tcp.c`. **Cost:** none known.
- **[Still unlike Linux](rare-calls-answer-unlike-linux.md):** A reader that waits under `SO_RCVLOWAT`, or with both `MSG_PEEK` and `MSG_WAITALL`, has taken nothing yet. So it gets `EPIPE` where Linux gives the bytes that had come.

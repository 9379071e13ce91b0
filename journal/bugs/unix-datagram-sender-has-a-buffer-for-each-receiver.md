# A Unix datagram sender had a buffer for each receiver

**Found by** the tester of the core, which was a model. A stalled receiver did not hold up sends to a healthy one, which hid a hang that Linux has.

**Cause.** Each queue counted its senders' bytes by itself.

**Fix.** A sender has one count, and a message pays it back when it is read or its queue goes.

Five smaller differences of the same comparison follow Linux too: `MSG_WAITALL` ends where credentials change, `sendfile` takes a pipe with `O_APPEND`, a page that is spliced
whole takes later writes, `ECONNREFUSED` empties a datagram socket's queue, and a UDP disconnect gives up an automatic port.

**Test.** `one_stalled_receiver_holds_up_sends_to_all` and the cases after it in `net_queues.c`, and the last cases of `io_pipe_pages.c`.

**Cost.** None that is known.

**Left.** `FALLOC_FL_COLLAPSE_RANGE` is still refused.

# A writer that waited on a Unix stream got SIGPIPE

**Found by** a tester of the guest kernel's changes, which was a model. A `write` waited for room, the peer exited, and the writer died. Linux gives `ECONNRESET`.

**Cause.** Each attempt after a wait was treated as a new call. Linux's wait ends with the pending error, or with `EPIPE`, and raises no signal.
The tester also saw that a datagram socket kept its unread messages when it changed its peer, which left the old peer's send buffer full.

**Fix.** A send that has waited takes the pending error and raises no signal. A datagram socket that leaves its peer drops its queue, and if that loses
messages, a peer that is connected to it gets `ECONNRESET` (`unix_dgram_disconnected`).

**Test.** `a_waiting_writer_hears_of_its_peers_end_without_a_signal` and `a_datagram_socket_that_leaves_its_peer_drops_what_is_unread`, which Linux judges too.

**Cost.** None.

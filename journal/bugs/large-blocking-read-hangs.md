# A blocking read that waited for more than the buffers hold hung

- **Found by:** The tester of the network, which was a model.
- **How it showed:** `MSG_WAITALL` with `MSG_TRUNC`, and a large `SO_RCVLOWAT` on TCP or Unix sockets, never returned.
- **Cause:** The read took nothing until all was queued.
- **Fix:** It takes bytes as they come. TCP's mark is at most half of the buffer, as it already was for `poll`.
- **Test:** `a_read_can_wait_for_more_than_the_buffers_hold` in `net_queues.c`.
- **Cost:** None.

# A Unix datagram sender with a full buffer got its receiver's errors

- **Found by:** A model, as a lead with no script.
- **How it showed:** A send to a peer that had shut down gave `EPIPE`, and on Linux `EAGAIN`.
- **Cause:** Linux makes the datagram out of the sender's buffer before it looks for the receiver. The kernel looked first, so a missing or refusing receiver showed too early as well.
- **Fix:** Linux's order.
- **Test:** `a_full_sender_learns_nothing_of_its_receiver` in `net_queues.c`.
- **Cost:** None.

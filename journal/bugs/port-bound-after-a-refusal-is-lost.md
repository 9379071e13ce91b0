# A port that was bound after a refused `connect` was lost

- **Found by:** A tester of the recent kernel fixes, which was a model, as a lead.
- **How it showed:** A non-blocking `connect` is refused, the program binds to port zero, and a second `connect` reports the refusal. The socket then no longer held that port. One that had been bound to zero before could not be bound again at all.
- **Cause:** [An earlier fix](dissolved-connection-leaves-no-error.md) gave up an unnamed port as a failure was reported, so this was a regression of it. Linux gives it up as the connection ends.
- **Fix:** So does a guest.
- **Test:** `a_port_that_is_bound_after_a_refusal_stays` in `net_tcp.c`. **Cost:** none known.

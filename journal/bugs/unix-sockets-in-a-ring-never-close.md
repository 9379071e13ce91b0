# Unix sockets in a ring never closed

- **Found by:** The tester of the known issues, which was a model.
- **How it showed:** A dead worker's lock was held for good.
- **Cause:** Descriptors on their way were only counted, and a ring holds itself.
- **Fix:** A millisecond after a Unix socket closes, the sockets on their way that nothing outside can reach are emptied. A power-off empties all.
- **Test:** `a_ring_closes_once_nobody_can_reach_it` in `net_queues.c`.
- **Cost:** A timer and a search at such a close, only while some Unix socket is on its way.
- **Failed:** With a fixed delay, building a chain of 30,000 sockets took 35 s. The delay now grows with the sockets to look at.

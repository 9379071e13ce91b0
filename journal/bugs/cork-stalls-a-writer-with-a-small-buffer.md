# A corked writer with a small buffer stalls each time that it fills

**Found by** the tester of the core, a model.

- **It shows** with `TCP_CORK` or `MSG_MORE` and a small `SO_SNDBUF` or `TCP_NOTSENT_LOWAT`: 1 MB over loopback took 11 s, and at most 0.6 s on Linux.
- **Cause:** The writer waited for room that only its own corked tail could give. [An earlier fix](full-tcp-pool-stalls-a-corked-sender.md) had mended that for one of the three limits.
- **Fix:** As on Linux, a write may always fill the last unsent segment, and a writer that finds no room, by any limit, pushes its tail.
- **Test:** `a_corked_writer_with_little_room_never_waits_for_its_cork` in the netstack's `traces.rs`. **Cost:** none known.

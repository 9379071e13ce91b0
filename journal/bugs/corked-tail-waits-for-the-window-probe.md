# A corked tail waits for the window probe

**Found by** the tester of the core, a model.

- **It shows** when a reader stalls until its window shuts, and then reads on. A corked rest of less than a segment came 10 to 120 s later, and on Linux in 0.2 s.
- **Cause:** One timer serves the cork and the window's probes, and it kept its back-off once the window had opened.
- **Fix:** It starts afresh then. And as on Linux, `MSG_MORE` holds data back only until the peer is next heard.
- **Test:** `a_corked_tail_waits_for_no_window_probe_once_the_window_is_open` in the netstack's `traces.rs`. **Cost:** none known.

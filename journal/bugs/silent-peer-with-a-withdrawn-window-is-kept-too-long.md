# A peer that took its TCP window back and fell silent was waited for too long

- **Found by:** The fixer of [the full pool](full-tcp-pool-times-out-live-connections.md), which was a model, from Linux's source.
- **How it showed:** The sender gave up after 15 minutes. On Linux 7.3 over loopback, a receiver shrank its buffer under data in flight, and a socket filter later silenced it.
  If that was 2, 30, 130 or 300 s into the stall, the sender gave up 333, 305, 326 or 156 s later.
- **Cause:** Each answer only restarted the usual patience of `tcp_retries2`. Linux has another rule for this state, in `tcp_rtx_probe0_timed_out`.
- **Fix:** The sender gives up at its first time-out that is due four minutes after the last answer. A window that merely filled keeps its 15 probes, as on Linux.
- **Test:** `senders_soon_give_up_on_a_peer_that_took_its_window_back_and_fell_silent` in the stack's `full_pool.rs`, with Linux's times.
- **Replaced:** `the_streams_arrive_whole_over_a_bad_link` wanted every stream to outlast an hour's stall and then 5% of loss. Linux does not promise that: its 156 s is one lost probe.
  Two tests now run the same seeds and stall. Without the loss, all 400 streams must arrive. With it, at most 20 may time out (12 do), each undamaged and after four minutes of silence.
- **Cost:** After a long stall of this kind, one lost packet can end a connection, as on Linux.
- **Failed:** A stall of one second in place of the hour did not save the old test. Each lost window update doubles the gaps between probes, and 2 of 400 still timed out.

**A second opinion on the replaced test,** by a model that did not write it: the old one was wrong. With probes two minutes apart, Linux too gives up after one that is lost.
The same seeds must still deliver every stream without loss, and with loss each time-out must follow four minutes of silence.

# After 71 minutes, TCP's urgent pointer was not zero

- **Found by:** The fixer of [late segments](late-segment-corrupts-stream-after-4-gib.md), which was a model, as a cost of that fix.
- **How it showed:** Packets had an urgent pointer without its flag, which Linux never sends. A capture shows that field and nftables can match it. No stream's bytes were wrong, and guests have no raw TCP sockets.
- **Cause:** The field held the timestamp's high bits.
- **Fix:** They are in IPv4's identification and IPv6's flow label, which may hold anything on Linux too.
- **Test:** `the_urgent_pointer_stays_zero_once_timestamps_have_come_round` in the stack's `lifetimes.rs`, and one for both families in `wire.rs`.
- **Cost:** None that is known.

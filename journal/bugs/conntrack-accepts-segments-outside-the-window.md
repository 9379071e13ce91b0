# Conntrack accepted segments outside the window

- **Found by:** The tester of the known issues, which was a model.
- **How it showed:** With `ct state invalid drop`, a connection went on after the tracker had missed 32 MB. On Linux it hangs.
- **Cause:** The tracker kept no windows.
- **Fix:** It keeps each end's scale, largest window and limit. A segment more than a window past the limit is invalid, unless `tcp_be_liberal` is set or the connection was picked up in the middle.
- **Test:** `a_segment_far_past_the_tracked_window_is_invalid` in `netfilter_connections.c`.
- **Cost:** Not measured.

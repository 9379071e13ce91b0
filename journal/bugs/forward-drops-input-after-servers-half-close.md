# `forward` dropped a client's bytes after the server's half-close

- **Found by:** The tester of clients and connectors, which was a model.
- **How it showed:** The client's 1,000 bytes vanished, and both ends saw a clean close.
- **Cause:** The guest kernel ended the whole channel at the server's FIN.
- **Fix:** It sends an empty piece of output, and ends the channel once both directions have ended. A caller that passes `half_close=true`, as
  `forward` does, gets frame 6 for that.
- **Test:** `streams::a_forwarded_connection_ends_one_direction_at_a_time`, end to end.
- **Cost:** A new frame and a query field. A client that keeps its end open after the server has closed now keeps its hold.
- **Tried, and left:** Sending the frame to all would have broken earlier callers, so they still get their last frame at the FIN.

# A reply that was handed to another thread was warped over

- **Found by:** The model that mended [stalled replies](stalled-reply-is-warped-over.md). Another model showed it.
- **How it showed:** A thread wrote half of a reply at 10 s, left the rest to a timer's thread, and read again. `resume --until 25s` warped from 11 s to 25 s while the outside client waited.
- **Cause:** With an unknown protocol, a connection was idle once the thread that wrote last was blocked in a read of it.
- **Fix:** That guess is deleted, with all that sockets noted for it. A connection is idle only if its protocol shows that every reply is whole, or if the server has ended its output.
- **The same mistake elsewhere,** found by reading: a caller's half-close counted as the server's end. So did a wait for a greeting. And Redis answers `UNSUBSCRIBE` once for each channel, which could pass for a later request's reply.
- **Tests:** `kept_alive::no_warp_passes_an_unknown_protocol_whose_reader_leaves_the_rest_to_another_thread`, and those in `channel/exchanges.rs`. The other tests of `kept_alive` had relied on the guess, and now speak Redis's protocol.
- **Cost:** An open connection in any other protocol keeps the stock clock on the way to an `--until`, also to a server with a thread for each.

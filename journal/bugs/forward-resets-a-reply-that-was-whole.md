# `forward` reset a reply that was whole

- **Found by:** The second tester of clients, which was a model.
- **How it showed:** A verdict member sent 1 MB, closed and exited. A client that read 0.5 s late got 98,304 bytes and a reset.
- **Cause:** The fix for cut replies set `SO_LINGER` to 0 until the channel closed in order, but the channel now outlives the server's end of output.
- **Fix:** The option is cleared when that end arrives.
- **Test:** `streams::a_reply_that_was_whole_outlives_its_cluster_and_the_forwarder`.
- **Cost:** None.

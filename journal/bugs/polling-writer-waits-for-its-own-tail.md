# A writer that used `MSG_MORE` and polled waited for its own tail over loopback

- **Found by:** A model, as a lead.
- **How it showed:** With `TCP_NOTSENT_LOWAT` of 4 KiB, a `poll` before each write, and writes of 100 kB, 2 MB took 2.0 s, and 0.2 to 0.4 s on Linux.
- **Cause:** The flag holds a tail only until the peer is next heard. A call that is short of room goes in chunks, and loopback answers each at once. So nothing was heard after the last, which waited 200 ms.
- **Fix:** Over loopback the flag does not hold the last of several chunks.
- **Test:** `network::a_long_write_over_loopback_holds_no_tail_back_for_more`. **Cost:** none known.
- **No bug:** With writes of 1 to 10 kB, or with `TCP_CORK`, such a writer stalls on Linux too, and about as long. To send the tail whenever `poll` would wait would hide that.

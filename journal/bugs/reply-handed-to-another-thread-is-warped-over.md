# A reply that is handed to another thread is warped over

- **Found by:** The model that mended [stalled replies](stalled-reply-is-warped-over.md). Another model showed it.
- **How it shows:** A thread writes half of a reply at 10 s, leaves the rest to a timer's thread, and reads again. `resume --until 25s` warps from 11 s to 25 s while the outside client waits.
- **Cause:** With an unknown protocol, a connection is idle once the thread that wrote last is blocked in a read of it.
- **Why it stays:** It looks just like a server that has answered and later speaks unasked. The earlier entry has what was rejected.
- **Test:** `reproducers/open/reply-handed-to-another-thread-is-warped-over.sh`, which is expected to fail.

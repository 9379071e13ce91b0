# A full TCP pool timed out live connections

**Found by** a tester of the guest kernel's changes, which was a model. A client of 256 MiB stopped reading 60 connections for 30 minutes, and they ended with `ETIMEDOUT`.
After a shorter stall, it waited up to 95 s for its data. It came with the fix of `stalled-readers-get-a-tcp-sender-killed-for-memory`.

**Cause.** A receiver without memory dropped a segment and answered with its old, open window. The sender took that for loss, and a read had no window to reopen.

**Fix.** It answers with a window of zero, as Linux does since 6.6 (`ICSK_ACK_NOMEM`), until it could offer a new one. The sender [waits while it gets such
answers](silent-peer-with-a-withdrawn-window-is-kept-too-long.md), unless it is an orphan or has `TCP_USER_TIMEOUT`, and it sends again when the window reopens. The receiver still accepts all that it once allowed,
or it would ignore the peer's acknowledgements and resets. A window of zero is never a quiet acknowledgement.

**Test.** `crates/guest/netstack/tests/full_pool.rs`.

**Cost.** A window of zero wakes an idle member. Not measured.

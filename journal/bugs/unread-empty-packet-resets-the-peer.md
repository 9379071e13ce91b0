# One unread empty packet made a close reset its peer

- **Found by:** The tester of the core, which was a model.
- **How it showed:** A `SOCK_SEQPACKET` socket closed with only an empty message unread, and its peer got `POLLERR` and `ECONNRESET`. On Linux it gets neither.
- **Cause:** Any unread message counted, as it once did on Linux. A later fix for out-of-band data skips an empty first one, and Debian's 6.1.197 has that.
- **Fix:** One empty message alone does not count.
- **Test:** `root/net_unix_close.c`, which that kernel judges.
- **Cost:** None.
- **A wrong guess:** That 6.1 was older than that fix, and the guest right. A run under QEMU showed otherwise.

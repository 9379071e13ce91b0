# Rules differed from Linux on loopback

- **Found by:** A tester of an earlier round, which was a model.
- **How it showed:** `fib saddr oif missing drop` dropped all local traffic. `masquerade` on `lo` chose another source than Linux. A datagram from 127.0.0.1 that DNAT turned toward another host was lost in silence, and not refused with `EINVAL`.
- **Cause:** `fib` lacked Linux's shortcut for what came by `lo`. A link with no address borrowed the one nearest to the peer, and not the first. The third had no fate of its own.
- **Fix:** Each follows Linux now.
- **Test:** `rules_on_loopback` in `netfilter_connections.c`.
- **Cost:** None.
- **Left:** On Linux 7.3, `meta iiftype loopback` matches a local packet at `postrouting`, where it has come by no link. Guests do not follow that.

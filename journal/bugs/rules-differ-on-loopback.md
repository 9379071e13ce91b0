# Rules differed from Linux on loopback

- **Found by:** A tester of an earlier round, which was a model.
- **How it showed:** `fib saddr oif missing drop` dropped all local traffic. `masquerade` on `lo` chose another source than Linux. A datagram from 127.0.0.1 that DNAT turned toward another host was lost in silence, and not refused with `EINVAL`. `meta iiftype loopback` missed a local packet at `postrouting`.
- **Cause:** `fib` lacked Linux's shortcut for what came by `lo`. A link with no address borrowed the one nearest to the peer, and not the first. The third had no fate of its own. For `iiftype`, Linux asks the link that has the packet, which by then is the one that it leaves by.
- **Fix:** Each follows Linux now.
- **Test:** `rules_on_loopback` in `netfilter_connections.c`.
- **Cost:** None.

# A raw socket that was bound and closed panicked the guest kernel

- **Found by:** The tester of the network, which was a model.
- **How it showed:** After `ping -I` or `traceroute`, the next ICMP message or `netstat` failed the cluster, or a UDP socket got the message as data.
- **Cause:** `open` filed a raw socket under port 0, and `bind` filed it again under a drawn port. Closing removed only the second entry.
- **Fix:** Binding a raw socket sets only its address.
- **Test:** `netfilter_connections.c`, and `sockets_of_every_kind_leave_nothing_after_calls_at_random` in the stack's `lifetimes.rs`. The random calls of `hostile.rs` now have raw and ping sockets. A reading of the stack's other indexing found no stale index.
- **Cost:** None.

# Links had no statistics, so node_exporter panicked

- **Found by:** A model that tried monitors in guests.
- **Cause:** A link's netlink description had no `IFLA_STATS64`, which Linux always gives.
- **Fix:** Each link counts its packets and bytes, and netlink, `/proc/net/dev` and `/sys/class/net` show them. Zeroes would have ended the panic, but would tell a monitor that a busy link is idle.
- **Test:** `ns_link_counters.c`, which Linux judges under QEMU. It showed that the loopback link counts no frame header. node_exporter itself was not run again.
- **Cost:** Two additions and a search of the namespace's links for each hop. Not measured.

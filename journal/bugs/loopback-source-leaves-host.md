# A socket with a loopback source could connect to another member

- **Found by:** A tester of an earlier round, which was a model.
- **How it showed:** A second `connect` of a UDP socket succeeded, where Linux gives `EINVAL`.
- **Cause:** Each `connect` chose the source anew.
- **Fix:** Over IPv4, the source stays until the socket is disconnected.
- **Test:** `a_source_must_be_the_hosts_own` in `netfilter_connections.c`.
- **Cost:** None.

# A member went on sending from an address that it had deleted

- **Found by:** The tester of the network, which was a model.
- **How it showed:** A client got answers of a demoted primary, on TCP and UDP.
- **Cause:** Nothing checked that a socket's source was still the namespace's.
- **Fix:** TCP segments from such an IPv4 address are not sent, and `connect` and datagrams get `ENETUNREACH`. Linux makes no such check for IPv6.
- **Test:** `a_source_must_be_the_hosts_own` in `netfilter_connections.c`.
- **Cost:** One more pass over the addresses for each packet; not measured.

# `forward` missed a server on the member's IPv6 address

- **Found by:** A tester of the clients, which was a model.
- **How it showed:** A server that was bound to `fd00::1` alone answered inside the cluster, but `forward` said that nothing listens.
- **Cause:** It tried only three fixed addresses.
- **Fix:** If those fail, it connects to the address of any socket that listens on the port.
- **Test:** `a_forwarded_connection_finds_a_server_on_any_of_the_members_addresses` in `streams.rs`. **Cost:** none known.
- **A lead that was no bug:** That it misses an address from `ip route add local`. Guests refuse that route as unsupported. It does reach any address of a prefix on `lo`.

# A client with a fixed port could not connect again for 60 s

- **Found by:** The tester of the network, which was a model.
- **How it showed:** `connect` gave `EADDRNOTAVAIL` after a relaunch.
- **Cause:** `tcp_tw_reuse` was applied to bound sockets too.
- **Fix:** A bound socket always takes over an entry in TIME_WAIT.
- **Test:** `a_bound_port_takes_over_its_own_time_wait` in the stack's `lifetimes.rs`.
- **Cost:** None.

# Sockets differed from Linux in five small ways

- **Found by:** The tester of the network, which was a model.
- **How it showed:** `sendmmsg` left a hole in a stream; UDP sockets that shared a port by `SO_REUSEADDR` split its datagrams; one Unix sender blocked the others; a `connect` that was rejected as host-unreachable took 3 s; a rejected connection ended with `ETIMEDOUT`.
- **Cause:** In turn: a partial message did not end the batch; lots were always drawn; a sender was held to the whole queue; every such error was taken for a missing neighbour; no soft error was kept.
- **Fix:** A partial message ends the batch. The last socket bound wins. A queue counts by sender, and takes 512 datagrams from strangers. The error for a missing neighbour is marked in an unused byte of its header. The last ICMP error replaces the time-out.
- **Test:** `net_queues.c`, and `icmp_errors_end_a_connect_and_name_a_time_out` in `netfilter_connections.c`.
- **Cost:** None.

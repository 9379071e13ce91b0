# `SO_REUSEPORT` sent all peers with one source port to one socket

- **Found by:** A tester of the core, which was a model.
- **How it showed:** 40 UDP peers with the same port and different addresses, as in a gossip protocol, all reached one of four sockets.
- **Cause:** The lot was drawn from the sender's port alone.
- **Fix:** Its address counts too.
- **Test:** `peers_with_one_port_are_spread_over_sockets_that_share_theirs` in `net_udp.c`. **Cost:** none known.

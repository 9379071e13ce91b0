# A caller that vanished held its cluster for minutes

- **Found by:** The tester of clients and connectors, which was a model.
- **How it showed:** The cluster was still held 60 s after its caller had dropped off the network.
- **Cause:** Keep-alive does nothing while sent data is unacknowledged.
- **Fix:** While a caller's socket is open, its controller reads `/proc/net/tcp` every 2 s, and drops a peer that has missed six retransmissions or
  five probes. Keep-alive takes 12 s, and not 18.
- **Test:** `reproducers/mended/vanished-exec-caller-holds-cluster-for-minutes.sh`. `listener.rs` has a unit test of the table.
- **Cost:** One reading of the table for all sockets. Not measured. A caller that vanishes after its window has long been shut takes up to ten
  minutes, as Linux probes it every two.
- **Tried, and left:** Waiting for pongs would cut off a living caller that is not reading. `TCP_INFO` needs `unsafe`, which the controller forbids.
- **What is left,** in `reproducers/open/vanished-caller-that-had-stopped-reading-keeps-its-hold.sh`, is that shut window. The controller then learns nothing
  between Linux's probes. These were argued and not built. Fewer missed probes would still take minutes, and cut off a living caller for one lost packet.
  `TCP_USER_TIMEOUT` ends a living caller's shut window too. The caller's own keep-alives stop once it has unsent input. `TCP_RTO_MAX_MS` would bound the gaps, but
  needs Linux 6.15 and `unsafe`. A fix for every host needs credits in the protocol, so that no window shuts.

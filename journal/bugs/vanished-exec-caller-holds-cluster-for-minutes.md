# A caller that vanished held its cluster for minutes

- **Found by:** The tester of clients and connectors, which was a model.
- **How it showed:** The cluster was still held 60 s after its caller had dropped off the network.
- **Cause:** Keep-alive does nothing while sent data is unacknowledged.
- **Fix:** While a caller's socket is open, its controller reads `/proc/net/tcp` every 2 s, and drops a peer that has missed six retransmissions or
  five probes. Keep-alive takes 12 s, and not 18.
- **Test:** `reproducers/mended/vanished-exec-caller-holds-cluster-for-minutes.sh`. `callers.rs` has a unit test of the table.
- **Cost:** One reading of the table for all sockets. Not measured. A caller that vanishes after its window has long been shut
  [needed more](vanished-caller-that-had-stopped-reading-keeps-its-hold.md).
- **Tried, and left:** Waiting for pongs would cut off a living caller that is not reading. `TCP_INFO` needs `unsafe`, which the controller forbids.

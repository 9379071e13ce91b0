# A cut-off leader in a container loses every other host

- **Found by:** A model that read [the last fix](cut-off-leader-with-an-agent-in-a-container-loses-every-other-host.md) of this kind.
- **How it showed:** The controller has a container's network of its own, beside an agent on its machine. That machine is cut off for 16 s, and a caller's cluster on a healthy host fails.
- **Cause:** The leader had one address towards all agents, so it took its neighbour for proof that the network worked.
- **Fix:** It no longer asks why a host is silent. A caller's cluster [waits for its patience](../patience.md).
- **Test:** `every_partition_keeps_every_promise`, and `reproducers/mended/cut-off-leader-in-a-container-loses-every-other-host.sh`.

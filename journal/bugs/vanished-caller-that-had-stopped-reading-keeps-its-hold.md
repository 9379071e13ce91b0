# A caller that vanished after it had stopped reading kept its hold for ten minutes

- **Found by:** The model that mended [the case of a caller that reads](vanished-exec-caller-holds-cluster-for-minutes.md).
- **How it showed:** 25 s after a suspended `exec` had dropped off the network, its paused cluster was still held and running.
- **Cause:** Linux probes a shut window ever more seldom, up to two minutes apart, and sends no keep-alive meanwhile.
- **Fix:** A client keeps one idle connection, its *lifeline*, to the controller of its sockets. Keep-alive goes on there, and a suspended process's kernel
  answers it. A socket is dropped if its lifeline has [timed out](proxy-time-out-on-the-lifeline-kills-a-living-exec.md) and its own next probe is over 6 s away. So a lifeline that alone is cut, or that never came,
  costs a reading caller nothing. A follower judges its own callers.
- **Test:** `reproducers/mended/vanished-caller-that-had-stopped-reading-keeps-its-hold.sh`, which now also has a living caller that is suspended for as long.
  The hold ended after 11 to 14 s in ten runs. `callers.rs` has unit tests.
- **Cost:** One more connection for each `exec`, and for a `forward` while it has clients. Time was not measured. Older clients and controllers work as before.
- **Left:** A program that opens the WebSocket itself must open a lifeline too. A client of `forward --listen` on another machine is plain TCP, and has none.
- **Argued, and not built:** Credits and pongs would wait behind input that the member is not reading. A suspended caller sends no pings. `TCP_RTO_MAX_MS` needs Linux 6.15 and `unsafe`.

**Checked by a model that did not write the change:** the script is stricter than its open form. It keeps the 25 s and the back-off that it waits for, and adds the living caller.

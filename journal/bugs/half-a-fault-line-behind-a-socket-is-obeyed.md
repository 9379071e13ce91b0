# Half a fault line was obeyed behind `grep | tee` or a socket

- **Found by:** A tester of the fixes to verdicts, a model, as a lead. Another model showed it.
- **How it showed:** A writer was killed after `kill = "s"`, the half acted, and the run passed.
- **Cause:** [A pipe told of a cut](half-a-fault-line-behind-a-pipe-is-obeyed.md) only at its end, and forgot it once `grep` had added a newline. Sockets told of none.
- **Fix:** A stream remembers a cut line that got its newline, and tells each reader at once. A connection's cut is kept by its two ends, and goes to the other members as news, which is no slower than a packet. Each line of a write to the fault file is checked.
- **Test:** `a_cut_line_is_followed_through_filters_and_sockets_to_any_member`.
- **Cost:** With `guest_faults`, each send on a stream copies 17 more bytes, and the cluster stops once for each connection that a failed process leaves in mid-line. Not measured.
- **What failed, or was rejected:** To take all unended text from another member for cut would break `printf … | nc`. A pipe's rule, that the last byte is enough, would hit a driver whose server died after a `}`, so a socket's reader must repeat the whole tail.
- **Not covered:** Datagrams, a terminal or a plain file in between, a connection through NAT, and a sender that loses power.

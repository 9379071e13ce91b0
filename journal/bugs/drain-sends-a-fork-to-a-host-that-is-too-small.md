# A drain sends a fork to a host that is too small

- **Found by:** The author of [the checks for a batch's last moves](last-moves-ask-for-more-memory-than-a-host-has.md), a model, by reading. A second reader showed it.
- **How it shows:** A fork with 300 MiB of inherited files is stopped, saved and sent to a host of 250 MiB, which refuses it. It moved as soon as a larger host joined.
  By the code, several such moves at once can also leave a host short of memory. No run has shown that.
- **Cause:** Moves off drained and starved hosts are placed by `demand_of`, which leaves out `frozen_bytes`.
- **Why it is open:** Counting those files could keep a client's cluster from a host that would have taken it, since the figure is an upper bound. A drain's deadline would then fail that cluster, where a wrong try costs only time.
- **Test:** [its reproducer](../../reproducers/open/drain-sends-a-fork-to-a-host-that-is-too-small.sh).

# `forward` turned a reset into a clean end

- **Found by:** The tester of clients and connectors, which was a model.
- **How it showed:** Half of a reply looked whole.
- **Cause:** The local socket was closed in the same way however the channel had ended. The guest kernel did the same to the server when its caller
  was cut off.
- **Fix:** Both sockets have `SO_LINGER` 0 until their direction has ended in order. A reset that the kernel's writing task is told of counts for the
  reading one too.
- **Test:** `streams::a_reset_at_either_end_of_a_forwarded_connection_reaches_the_other`, end to end.
- **Cost:** A server sees a reset where it saw an end: when `forward` is interrupted, and in a fork's copy.

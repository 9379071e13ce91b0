# The last read never tried the nodes that answered

**Found by** a tester, a model.

**How it showed.** With its first node cut off or stopped, a sound store's workload raised `TimeoutError` or hung.

**Cause.** A try had no bound, and the first could use up all of `patience`.

**Fix.** Each try runs on a thread that can be given up, and every node gets one. See [one proof for all
histories](../one-proof-for-histories.md).

**Test.** `the_last_reads_go_to_every_node_and_wait_for_none_for_ever`.

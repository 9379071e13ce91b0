# A Python `forward` block left its cluster running for seconds

**Found by** a tester of the fix for [overlapping blocks](python-overlapping-blocks-stop-each-other.md), a model. That fix caused it.

**How it showed.** A client sent more than the guest read, and the block ended. The cluster ran on for 3 to 4 s, in 12 blocks of 12.

**Cause.** The block no longer paused the cluster, and each connection ran it too. The end of one that is backed up shows only at the next probe.

**Fix.** The block's connections name its hold (`?hold=ID`), and leave it to that to run the cluster.

**Considered.** A reset from the forwarder would still cross two backed-up hops by itself. Letting the last hold's end overrule all connections would stop another process's.

**Test.** `test_a_connection_that_is_backed_up_does_not_outlive_its_block`. The tester's script failed before, and passes.

**Cost.** One more stop of the cluster for each connection, and the cluster already runs while the forwarder starts.

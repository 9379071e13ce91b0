# `advance` in a `forward` block hung if a client connected as it ended

**Found by** the tester of the record, a model, at bc6e093. [Tying connections to the block's hold](forward-block-leaves-the-cluster-running.md) made it likely. By reading, an `exec` could always cause it.

**How it showed.** With threads that opened connections, one `advance` in 105 to 481 never returned.

**Cause.** `resume --until` waited to see the state "paused". A new connection ran the cluster again before it looked.

**Fix.** The wait also ends once the cluster runs only for commands, connections and holds. That stays true until the next `resume`, so it cannot be missed.

**Test.** `test_an_advance_ends_though_new_connections_run_the_cluster_again`. The tester's script failed before, and passes.

**Cost.** In that race the reply has the cluster running, at a later time than was asked for.

# The end of one Python block paused the cluster under another

**Found by** the tester of the clients, a model, at 8d9fc9c.

**How it showed.** Two threads each had a `forward` block. When the first ended, the second's connection hung.

**Cause.** A block ran a paused cluster by `resume`, and undid that by `pause`. Those are orders for the whole cluster, and overrule every open command and connection.
The agent already counted commands as *visitors*, for which alone a paused cluster runs, but the client went round that.

**Fix.** A hold can ask to be a visitor (`"run": true`, `Command::RunFor`), and the client neither pauses nor resumes for a block. After an `advance` it asks again for each
open block of that cluster. A release is answered only once the cluster has heard of it, and holds until then, so no warp can come between the two.

**Considered.** Counting blocks in the client would have mended this case. The last block's `pause` would still have stopped another thread's `exec`, or another process's.

**Tests.** `test_a_cluster_runs_until_the_last_of_its_blocks_ends` and `test_a_command_that_begins_in_a_block_outlives_it` in `python/tests/test_client.py`. Both fail on 8d9fc9c.

**Cost.** The link's version is 5. A block takes as many requests as before. A process that dies in a block now leaves its cluster paused, and not running free.

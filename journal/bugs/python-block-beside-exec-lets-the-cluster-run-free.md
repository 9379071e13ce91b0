# A Python block beside an `exec` left a paused cluster running free

**Found by** the tester of the clients, a model, at 8d9fc9c. It came with the fix that keeps a cluster running after an `advance` in a block.

**How it showed.** A block began while another thread's `exec` ran the cluster, and had an `advance` in it. Afterwards the cluster ran to its limit.

**Cause.** The block took "running for a command" for "running", so it did not pause at its end. Its `advance` had ended in a plain `resume`.

**Fix and cost** are those of [overlapping blocks](python-overlapping-blocks-stop-each-other.md).

**Test.** `test_a_block_that_begins_beside_a_command_and_advances_leaves_it_paused`, which fails on 8d9fc9c.

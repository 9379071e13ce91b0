# A verdict in a Python block came with no report

**Found by** the tester of the clients, a model, at 8d9fc9c.

**How it showed.** An episode that passed inside `with cluster.hold()` raised a plain `LockstepError`, which also replaced the block's own exception.

**Cause.** Only `resume` looked whether a refusal was due to the verdict. The `pause` at the block's end did not.

**Fix.** Every request of a `Cluster`, and `exec`, turns such a refusal into `ClusterEnded`. An exception that is on its way out of a block stays, and gets the other as a note.

**Test.** `test_a_verdict_in_a_block_comes_with_its_report`, whose three cases fail on 8d9fc9c. **Cost:** one more request after a refusal.

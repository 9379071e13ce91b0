# A Python block stood still after an `advance` that a restart cut

**Found by** the tester of the record, a model, at bc6e093.

**How it showed.** The controller restarted during an `advance` in a `hold` block. The cluster then paused at that time for good, and the block raised nothing.

**Cause.** The client asked once to run on, when the call ended. The cluster was then still on its way to the pause, or the farm out of reach.

**Fix.** Until the client has seen both the pause and its request succeed, each renewal of the hold looks whether the cluster has paused, and asks again.

**Test.** `test_a_block_runs_on_after_an_advance_that_was_cut_short`. The tester's script failed before, and passes. **Cost:** the cluster stands still for up to 5 s.

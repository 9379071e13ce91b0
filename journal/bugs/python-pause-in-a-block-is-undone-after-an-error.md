# A `pause()` in a Python block was undone after an earlier error

**Found by** the tester of the clients, a model.

**How it showed.** In a `hold()`, a `wait_for_log` was refused. A later `pause()` lasted only until the next renewal.

**Cause.** After any error the hold looked out for a pause that the failed call might still bring, and undid the caller's own.

**Fix.** It does not look out after a refusal, and `pause()` ends that.

**Test.** `test_a_pause_in_a_block_lasts_after_an_error`. **Cost:** none.

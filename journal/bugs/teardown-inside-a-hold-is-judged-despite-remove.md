# A teardown inside a hold is judged despite remove()

- **Found by:** A tester of the last fixes to verdicts, a model.
- **How it shows:** A sound service has exited once at its start. A fixture yields inside a `forward` block, stops the database in that block, and calls `remove()` after it. The test gets the error "app keeps exiting with errors". It passes without the `forward`, and passed at d00713dd.
- **Cause:** Since 035b8319 the wait for a recovery is put off under a hold. 8b484e89 waits as the last hold ends (`_hold` in `cluster.py`), which is still after what the teardown does inside the block.
- **Fix:** [pytest looks for a loop once](../crash-loops.md), as the body ends, and no longer runs the cluster on.
- **At 0ff946fc:** It is open, and was found too late for an attempt.
- **Test:** `test_no_later_fault_and_no_teardown_counts_against_a_service_that_has_restarted`.

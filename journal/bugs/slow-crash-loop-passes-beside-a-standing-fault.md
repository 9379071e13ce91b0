# A slow crash loop passes beside a standing fault

- **Found by:** A tester of Compose projects, a model.
- **How it showed:** A service exited with 2 every 70 s, 25 times. That passed if the file had an unrelated `link` or `kill` that was never undone. 9b1f49ad passes too.
- **Cause:** [Only a run that no fault disturbed](slow-or-cut-short-crash-loop-passes.md) lengthens the run that shows a recovery.
- **Fix:** [A run ends at its verdict](../crash-loops.md), and a loop is three errors in a row.
- **At 0ff946fc:** In part. A run of up to two minutes, and a sixteenth of the `limit`, counts though a fault stood throughout it. That mends the tester's case. Slower loops are open.
- **Test:** `a_slow_loop_is_no_pass_beside_a_standing_fault_and_fails_without_one`.
- **Cost:** A sound client that a standing fault ends twice must run for up to four minutes once that is undone.
- **What failed, or was rejected:** By argument: with no bound such a client might have to run into the `limit`. To count only faults on a service's own peers needs to know who depends on whom.

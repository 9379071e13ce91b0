# A hold with `run` that came late ran a cluster that had been paused since

- **Found by:** A lead from a tester or a fixer, which was a model. Another model showed it.
- **How it showed:** A new hold or a renewal, sent with a moment from before a `pause`, ran the cluster for the rest of its lease.
- **Cause:** Holds were thought to undo no order, and so were not checked.
- **Fix:** Such a request is an order. A new hold that is refused is released. Python sends the moment with it; the commands never ask for `run`.
- **Tests:** `late_requests::a_hold_whose_caller_has_gone_runs_no_cluster_that_was_paused_since`, and `test_a_late_copy_of_a_blocks_request_to_run_undoes_no_pause`.
- **Cost:** A ping as each of Python's blocks begins. Not measured.
- **By design:** A late hold without `run` is taken. It lasts for its lease, as a dead caller's does.

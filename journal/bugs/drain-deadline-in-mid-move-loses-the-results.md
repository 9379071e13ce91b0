# A drain's deadline in the middle of a move lost the cluster's results

- **Found by:** A tester of 38a5cfa4, a model.
- **How it showed:** A live cluster that was moving at the deadline had no `results` and no notice. One that had not begun kept them.
- **Cause:** A cluster behind a move's gate was aborted, and not cut off.
- **Fix:** The move is given up, and the order to end waits at the gate like any other. A client's shard that ends without collecting its `results` says so.
- **Test:** `a_drains_deadline_in_the_middle_of_a_move_costs_no_results` in `handovers.rs`.

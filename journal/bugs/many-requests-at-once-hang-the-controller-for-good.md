# Many requests at once hung the controller for good

- **Found by:** A tester of what one caller can do to a shared farm, which was a model.
- **How it showed:** After 600 starts of a saved cluster, or as many slow readers of logs, it lost its lease and never led again.
- **Cause:** Each took one of 512 blocking threads and waited there for the store, which needed another.
- **Mended:** [No thread waits for a caller](../one-caller-against-all.md). The page's listings of stored output, which still wait for the store on a thread, go 16 at a time.
- **Test:** `stalled_callers`, with 2,000 callers on each route; `readers_that_are_behind_hold_no_thread`.

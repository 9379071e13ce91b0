# A Python block undid a `pause()` that cut an `advance` short

- **Found by:** A model, by reading the Python client.
- **How it showed:** In a `hold()` block, one thread's `pause()` stopped another's `advance`. That raised, and the cluster ran on.
- **Cause:** The end of every advance let the cluster run for the block, whoever had paused it.
- **Fix:** `pause()` marks the advances that are under way, and those leave the cluster paused. A pause from another connection is not seen, and is still undone.
- **Tried:** Doing so also after an advance whose request got no answer. That may resume the cluster after the pause, and `test_a_block_runs_on_after_an_advance_that_was_cut_short` failed.
- **Test:** `test_a_pause_that_stops_an_advance_short_lasts_in_a_block`.
- **Cost:** None known.

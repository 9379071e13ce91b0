# `farm.start` returned before its `until`

- **Found by:** The tester of clients, which was a model.
- **How it showed:** If another caller paused the cluster, `start` gave it at that time.
- **Cause:** The command printed the status and then its error, and output outweighed an error.
- **Fix:** `start` raises a `conflict`, and removes the cluster unless it was to be kept. `advance_to` raises for a time that has passed.
- **Test:** `test_commands.py`, `test_a_start_that_another_caller_stops_short_raises` and `test_a_time_that_has_passed_cannot_be_advanced_to`.
- **Cost:** `advance_to` reads the status first.

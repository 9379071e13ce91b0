# `wait_for_log` took an old line of a saved cluster

- **Found by:** The tester of clients, which was a model.
- **How it showed:** A wait for the next election ended at once.
- **Cause:** Every started cluster counted lines from time 0.
- **Fix:** It counts from the clock in the file's record, whatever `until` is.
- **Test:** `test_commands.py`, `test_a_saved_clusters_old_lines_end_no_wait`.
- **Cost:** None that was measured.

# A Python `forward` block stopped running after a wait in it

- **Found by:** The tester of clients and connectors, which was a model.
- **How it showed:** An open connection hung after `wait_for_log`.
- **Cause:** `advance` and `wait_for_log` end in a pause.
- **Fix:** Inside a `hold` or `forward` block they resume afterwards.
- **Test:** `test_a_connection_still_works_after_a_wait_in_its_block` in `python/tests/test_client.py`.
- **Cost:** None measured.

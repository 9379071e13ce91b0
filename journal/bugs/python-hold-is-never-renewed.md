# Python never renewed a hold

- **Found by:** The tester of clients and connectors, which was a model.
- **How it showed:** The cluster warped inside any block of over 20 s.
- **Cause:** The renewal had no body, and its refusal was suppressed.
- **Fix:** It sends the lease, and raises any refusal but an outage at the end of the block.
- **Test:** `test_a_hold_outlasts_its_lease` in `python/tests/test_client.py`.
- **Cost:** None measured.

# A hundred waiting Python threads lost every cluster

- **Found by:** The tester of clients and connectors, which was a model.
- **How it showed:** Each `wait()` raised `not_found` after 30 s.
- **Cause:** The owner's renewal waited for one of the pool's 100 connections.
- **Fix:** The pool has no limit.
- **Test:** `test_any_number_of_open_replies_leaves_a_connection_for_the_next_request` in `python/tests/test_client.py`.
- **Cost:** A descriptor for each waiting thread.

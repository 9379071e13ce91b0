# Python's `wait` hung beside an `exec`

- **Found by:** The tester of clients and connectors, which was a model.
- **How it showed:** The cluster paused when the command ended, and the wait never did.
- **Cause:** It resumed only a cluster that said `paused`.
- **Fix:** It resumes any caller's cluster that has not ended.
- **Test:** `test_a_wait_beside_a_command_runs_to_the_verdict` in `python/tests/test_client.py`.
- **Cost:** None measured.

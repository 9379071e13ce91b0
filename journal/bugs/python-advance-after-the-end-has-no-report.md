# Python's `advance` after the verdict had no report

- **Found by:** The tester of clients and connectors, which was a model.
- **How it showed:** It raised a plain conflict, and not `ClusterEnded`.
- **Cause:** The refusal of `resume` was passed on.
- **Fix:** On a conflict it reads the status, and raises with the report if there is one.
- **Test:** `test_a_wait_beside_a_command_runs_to_the_verdict` in `python/tests/test_client.py`.
- **Cost:** None measured.

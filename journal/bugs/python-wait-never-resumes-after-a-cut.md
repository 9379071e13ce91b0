# Python's `wait()` never resumed a cluster after a cut

- **Found by:** A tester of the latest fixes, a model.
- **How it showed:** It was called while the only host was cut off and another joined. The host came back, and it hung.
- **Cause:** A fix made it skip the resume if the status could not be read.
- **Fix:** It sends the resume then too.
- **Test:** `test_wait_resumes_a_cluster_whose_host_was_away_for_its_status`. The tester's script, with network namespaces, passes.

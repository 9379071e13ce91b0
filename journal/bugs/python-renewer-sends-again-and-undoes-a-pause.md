# Python's renewer sends an overtaken request again, and undoes a pause

**Found by** a tester of [holds as orders](late-hold-undoes-a-pause.md), a model.

- **It shows** in a block whose `advance` was interrupted. The renewer asks the cluster to run, and a `pause()` overtakes that request. It is refused, and then sent again.
- **Cause:** The renewer looked at whether a run was still owed only before its first try.
- **Fix:** It looks and sends under the lock that `pause()` now takes to cancel the debt. So the pause comes after that request, or the request is not made.
- **Test:** `test_a_pause_comes_after_a_renewers_request_to_run_that_is_on_its_way`. **Cost:** `pause()` may wait for one request.

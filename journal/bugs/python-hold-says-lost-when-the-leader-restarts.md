# Python's `hold()` says that it was lost when the leader restarts

- **Found by:** A tester of the farm under faults, a model.
- **How it shows:** The controller restarts while a block's release is on its way. The block raises "the lease has run out", though the hold lasted.
- **Cause:** The client sends the release again, and the agent has already ended the hold.
- **Fix:** A release's tries are numbered, and the agent gives each the answer of the first.
- **Weighed, and not built:** An agent could confirm any second release. But if somebody else had released the hold, its owner would then be told that no warp had happened. Or the client could renew the hold just before the release, take that as its proof, and ignore a refusal of the release. That needs no change to the link, but costs every block a request.
- **Test:** `test_each_call_outlasts_two_lost_requests_and_two_lost_answers`, and its twin for commands.

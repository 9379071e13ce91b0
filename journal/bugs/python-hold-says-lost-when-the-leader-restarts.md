# Python's `hold()` says that it was lost when the leader restarts

- **Found by:** A tester of the farm under faults, a model.
- **How it shows:** The controller restarts while a block's release is on its way. The block raises "the lease has run out", though the hold lasted.
- **Cause:** The client sends the release again, and the agent has already ended the hold.
- **Fix:** None: it is open. It needs numbered tries, as `resume` has, and so a change to the link.
- **Weighed, and not built:** An agent could confirm any second release. But if somebody else had released the hold, its owner would then be told that no warp had happened. Or the client could renew the hold just before the release, take that as its proof, and ignore a refusal of the release. That needs no change to the link, but costs every block a request.
- **Test:** `reproducers/open/python-hold-says-lost-when-the-leader-restarts.sh`.

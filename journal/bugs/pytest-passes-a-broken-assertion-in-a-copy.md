# pytest passed a broken assertion in a copy

- **Found by:** The tester of clients, which was a model.
- **How it showed:** A crash or a false `always` in `with cluster.fork()` failed nothing.
- **Cause:** Only the fixture's fork was judged, and a copy's record went with its block.
- **Fix:** Each cluster that a test forks or starts has a watch, which reads its record before the block removes it. All are judged after the body, so that a later report still excuses. A copy answers only for what came after its fork.
- **Test:** `test_unseen_failures.py`, `test_every_cluster_of_a_test_is_judged_however_the_test_ends`.
- **Cost:** One more read of a record for each cluster.
- **Left out:** Replays, which are made to look at a failure, and clusters of another `Farm` or process.

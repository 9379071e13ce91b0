# Logs, warps and output were refused as a host was lost

- **Found by:** The tester of the clients, a model.
- **How it showed:** From the restart of one agent of a spread cluster until the other's files were stored, `/logs`, `/warps` and `/output` gave 409, "the cluster has ended". Python's `logs()` raised, with no lines.
- **Cause:** The new agent has no such part, and the controller went to the object store only if the cluster had already left its table. [The same mistake](record-is-refused-as-its-cluster-ends.md) had been mended only for `/record`.
- **Fix:** These wait for the storing as `/record` does, and give 503 after 15 s. A recording does not wait, since it has other conflicts, and a lost cluster leaves none.
- **Test:** `lost_output::readers_get_what_is_left_and_hear_of_the_rest_all_through_the_loss_of_a_host`, which failed 2 runs of 2 without the fix.
- **Cost:** None but that wait.

# A failure whose results the store had no room for ran again and passed

- **Found by:** A tester of 38a5cfa4, a model.
- **How it showed:** On a nearly full disk, `run` reported a pass with a retry that said only that the output could not be handed in.
- **Cause:** An error of the hand-in replaced the record's outcome.
- **Fix:** A failure is handed in without its evidence, and then without its `results`. If that fails too, the leader still has the failure. See [the design](../failures-stand.md).
- **Test:** `a_failure_does_without_the_results_that_the_store_has_no_room_for` in `late_mishaps.rs`.

# One skipped test failed a suite that had faults

- **Found by:** A tester, which was a model.
- **How it showed:** With `--each` and a fault, a skipped test was `incomplete`. With a sweep it was "no pass".
- **Cause:** The rules for owed and untried faults did not know of skips.
- **Fix:** Joining the shards' records gives `skipped` unless something failed or was cut off, and a sweep does not
  count such a branch. See [the design](../tests-by-their-runners.md).
- **Test:** `suites::a_skipped_test_owes_no_fault_and_each_episode_needs_one_that_ran`.

# An episode whose tests were all skipped passed beside another

- **Found by:** A tester, which was a model.
- **How it showed:** `lockstep run e2e/` exited with 0, although one episode had skipped every test. The API called a
  batch of skips `passed`.
- **Cause:** Only the command knew the rule, and it compared the skips with all its runs.
- **Fix:** The batch notes which episodes have run a test, and its conclusion names those that have not. See [the
  design](../tests-by-their-runners.md).
- **Test:** `suites::a_skipped_test_owes_no_fault_and_each_episode_needs_one_that_ran`.

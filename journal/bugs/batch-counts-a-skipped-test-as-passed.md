# A farm counted a skipped test as passed

- **Found by:** A tester, which was a model.
- **How it showed:** A suite with one pass and three skips read "4 passed" on the page and in the API. One with only
  skips was green, while its command exited with 1.
- **Cause:** A skip was a `pass` whose record had a certain assertion, and a batch's totals are kept by outcome alone.
- **Fix:** `skipped` is an outcome, with a count of its own. The store's format is 8. See [the
  design](../tests-by-their-runners.md).
- **Test:** `each_episode_needs_a_test_that_ran_whenever_the_leader_changes`, and
  `suites::a_skipped_test_owes_no_fault_and_each_episode_needs_one_that_ran`.

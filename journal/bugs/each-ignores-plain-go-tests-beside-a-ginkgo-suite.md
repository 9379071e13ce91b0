# `--each` ignored plain Go tests beside a Ginkgo suite

- **Found by:** A tester, which was a model.
- **How it showed:** Such tests had no result, and ran in the listing and in every spec's fork. If a focus left no spec,
  they never met the faults. `-run TestPlain` failed the listing.
- **Cause:** One lister was picked for each program.
- **Fix:** Go's tests are listed, and the specs replace the one that starts the suite. See [the
  design](../tests-by-their-runners.md).
- **Test:** `runners::plain_tests_beside_a_ginkgo_suite_run_once_and_in_forks_of_their_own`.

# Forks of pytest missed a parameter from a set of objects

- **Found by:** A tester, which was a model.
- **How it showed:** Some parameters ran twice and others never, while every fork passed.
- **Cause:** pytest names an object by its place, and a set of objects is ordered by their addresses, which differ
  between forks.
- **Fix:** The listing notes each test's values, and a fork runs the test that has those. See [the
  design](../tests-by-their-runners.md).
- **Test:** `runners::each_parameter_runs_once_whatever_its_place_in_a_fork_and_a_name_means_the_same_in_every_run`.

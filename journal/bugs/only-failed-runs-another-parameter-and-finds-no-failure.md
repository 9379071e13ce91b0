# `--only-failed` ran another parameter, and found no failure

- **Found by:** A tester, which was a model.
- **How it showed:** With nothing fixed, a failed test's name went to another parameter, which passed.
- **Cause:** Each listing drew a new `PYTHONHASHSEED`.
- **Fix:** The hash seed is always 1, unless the user sets one. See [the design](../tests-by-their-runners.md).
- **Test:** `runners::each_parameter_runs_once_whatever_its_place_in_a_fork_and_a_name_means_the_same_in_every_run`.

# `--each` broke a Makefile that sets `PYTHONPATH`

- **Found by:** A tester, which was a model.
- **How it showed:** `PYTHONPATH=src pytest` could not import Lockstep's plugin, and no test ran.
- **Cause:** Only the inherited `PYTHONPATH` led to the plugin.
- **Fix:** It is also put beside pytest, in the member's copy of each Python on `PATH` or in the project. It takes
  itself out of `PYTEST_PLUGINS`, for tests that run pytest. See [the design](../tests-by-their-runners.md).
- **Test:** `runners::pytest_chooses_the_same_tests_in_every_fork_whatever_its_wrapper_does`.

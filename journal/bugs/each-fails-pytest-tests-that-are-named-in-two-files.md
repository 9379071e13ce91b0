# `--each` failed pytest tests that are named in two files

- **Found by:** A tester, which was a model.
- **How it showed:** `pytest a.py::test_x b.py::test_y` failed every fork with "ERROR: not found". A plugin that splits
  a suite broke too.
- **Cause:** A fork made other modules empty, which changed what arguments and plugins chose.
- **Fix:** Every fork collects all that the user asked for, and keeps its test only after that. See [the
  design](../tests-by-their-runners.md).
- **Test:** `runners::pytest_chooses_the_same_tests_in_every_fork_whatever_its_wrapper_does`.

# The repeat of a suite's named batch was refused

**Found by** a tester, a model.

**How it showed.** The same command exited with 3, "another batch has the id".

**Cause.** The JUnit file that the command had just written was sent, Go wrote the time into its cache on each run, and
pytest's hash seed was drawn.

**Fix.** The command's own paths are left out, and the folders above them have no time of their own. Go compiles only
when the project or its modules have changed. The hash seed is a constant.
[The design](../tests-project.md) has the options and the costs.

**Test.** `a_drawn_project_looks_the_same_inside_or_is_refused_and_is_submitted_alike`, and
`a_nested_go_module_has_its_dependencies_and_is_submitted_alike`.

# A nested Go module got none of its dependencies

**Found by** a tester, a model.

**How it showed.** `cd test/e2e && go test` failed with "module lookup disabled".

**Cause.** Only the top module was downloaded and compiled.

**Fix.** Every module among the files that are sent is, and each Cargo workspace with a lock file is vendored.
[The design](../tests-project.md) has the options and the costs.

**Test.** `a_nested_go_module_has_its_dependencies_and_is_submitted_alike`.

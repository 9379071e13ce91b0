# Cargo's tests lacked what their build had made

**Found by** a tester, a model.

**How it showed.** Tests failed that read `OUT_DIR` or a build script's variable, or ran an example.

**Cause.** Only variables named `CARGO_*` and targets of the kind `bin` were sent.

**Fix.** Cargo's messages name the rest, for the packages that are on the user's disk.
[The design](../tests-project.md) has the options and the costs.

**Test.** `cargos_tests_have_what_their_build_has_made`.

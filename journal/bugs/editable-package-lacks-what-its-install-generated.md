# An editable package lacked what its install generated

**Found by** a tester, a model.

**How it showed.** The package fell back to a slow module in place of its ignored fast one, which had the bug, and the
run passed.

**Cause.** An editable package was sent only as far as git lists it.

**Fix.** Ignored modules of the kinds that builds make are sent. The others are named and not sent, since they may hold
secrets, so a fallback from one of those can still pass.
[The design](../tests-project.md) has the options and the costs.

**Test.** `an_editable_package_has_its_generated_modules_and_names_its_other_ignored_ones`.

# Tests behind a link were skipped, and the run passed

**Found by** a tester, a model.

**How it showed.** A link in `inputs`, a link whose target leads through another, and an input that is a link were each
broken in the test, and not refused.

**Cause.** Only the project was checked, and a link passed if either its written or its real target was sent.

**Fix.** Each link is followed step by step in the member's own tree. If only the links on the way are missing, it is
made to lead straight to its target. Otherwise it is refused.
[The design](../tests-project.md) has the options and the costs.

**Test.** `a_drawn_project_looks_the_same_inside_or_is_refused_and_is_submitted_alike`.

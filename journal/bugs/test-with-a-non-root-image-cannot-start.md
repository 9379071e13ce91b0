# A test whose image is not root could not start

**Found by** a tester, a model.

**How it showed.** It failed at once with "Permission denied".

**Cause.** Lockstep's folder and the project's copy were root's.

**Fix.** With an image, Lockstep's program is set-id. It gives those folders to the image's user, and starts again as
that user.
[The design](../tests-project.md) has the options and the costs.

**Test.** `a_test_runs_as_its_images_user_and_owns_its_project`.

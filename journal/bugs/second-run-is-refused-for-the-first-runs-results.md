# A second run failed for the first run's results

**Found by** a tester, a model.

**How it showed.** With `COPY . .`, the suite's `docker build` failed after the boot, and the message blamed git.

**Cause.** The build outside copied `out`, which the test does not get.

**Fix.** A build that has copied Lockstep's own files is refused before the boot, with the lines to add to
`.dockerignore`. To accept it would put each run's secrets and image into the next image.
[The design](../tests-project.md) has the options and the costs.

**Test.** `a_build_that_copies_results_is_refused_before_the_boot`.

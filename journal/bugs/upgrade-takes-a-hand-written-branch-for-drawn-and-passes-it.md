# The upgrade took a written branch for a drawn one, and passed its batch

**Found by** the tester of the operator's tools, a model.

**How it showed.** 9b1f49ad queued an episode with a sweep and a branch named `case-2`, whose fault found nothing. After the upgrade the branch was `untried`, and the batch passed.

**Cause.** Version 3 kept neither which faults were drawn nor its sweeps' names. Any branch that ended in a number was taken for drawn.

**Fix.** Drawn branches are known by their place. They come last, one run for each sweep, numbered from 0. So are those with the default name.

**Test.** `a_written_branch_of_version_3_is_not_taken_for_a_drawn_one`.

**Cost.** None. If `--branch` had left only `case-0` and `case-1` of an episode with a sweep, nothing stored tells them from a sweep named `case`.

**What failed, or was rejected.** Marking no branch of version 3 as drawn. A queued sweep whose faults never act would then pass, which 9b1f49ad's `run` refused.

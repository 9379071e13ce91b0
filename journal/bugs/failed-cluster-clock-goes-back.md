# A cluster that was paused at 500 s was later reported failed at 10 s

**Found by** the tester of the record, a model.

**How it showed.** A leader that was cut off stored an ending that it never committed. When the cluster really failed, its successor adopted that.

**Cause.** Any stored ending of an inherited cluster was believed.

**Fix.** None is adopted once all parts have been heard to live, nor one whose clock is under the highest reading. The script passed once before the fix too, so it does not show the bug in every run.

**Test.** In `farm/placing/tests.rs`: `an_ending_that_a_cluster_has_outlived_is_not_adopted`.

**Cost.** None.

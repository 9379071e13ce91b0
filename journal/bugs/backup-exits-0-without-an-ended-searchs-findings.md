# A backup exited with 0 without an ended search's findings

**Found by** a model, the tester of the operator's tools.

**How it showed.** The search's snapshot was missing. `backup` and `restore` exited with 0, and `collect` with 3. By reading, a failed cluster's output could be missing too.

**Cause.** The backup counted the snapshot's spare, which the reader of an ended search never used. And it expected output only of clusters that had ended well.

**Fix.** That reader takes a spare with the same digest, so the findings are not lost. A backup looks for each output and warp log that an ending names.

**Test.** `a_search_that_has_ended_is_read_from_its_spare` and `a_backup_misses_the_output_that_a_failed_cluster_handed_in`.

**Cost and limits.** A backup lists and reads each ending in its copy once more. That was not timed.

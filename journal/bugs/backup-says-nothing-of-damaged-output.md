# A backup said nothing of damaged output

**Found by** a model that tested the store, restores and backups. It exited with 0, and its restore wrote the damaged object over a good one.

**Cause.** Objects were hashed as they were found, and no seal was read.

**Fix.** Each is checked against its seal or its name as it is copied, and a damaged one is named and left out. So is a missing warp log. A restore passes over damaged objects in earlier releases' backups, and names those that the store lacks.

**Test.** `a_backup_reads_each_result_to_its_seal_and_replaces_no_intact_one`. It fails on 9b1f49ad.

**Cost and limits.** A recording or a running search's run that is missing is still not named, since the farm makes those again. An earlier backup with a damaged object has no test.

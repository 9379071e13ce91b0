# `retry` said `fixed` though no run reached the restart

**Found by** a model that tested trunks. The new driver was done between the kill and the restart that shows the bug.

**Cause.** Only the starts of faults were compared with the run's end.

**Fix.** A run passes only if it met each fault and each undoing that the failure had met, before its last verdict member was done.

**Test.** `no_fix_is_shown_by_runs_that_missed_a_fault_or_its_line`.

**Cost.** Such retries exit 3.

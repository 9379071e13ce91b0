# A run passed though its recovery action had failed

**Found by** looking for faults that do nothing and still pass. No release had this.

**Cause.** An `undo` that failed, or whose member was off, gave a notice. The fault then stayed in force, and the run passed with no recovery tested.

**Fix.** The end of an aimed fault is owed as the fault is. So the end of a fault for pods must succeed when nothing is left to restore: the pod is gone, or its node is off.

**Test.** `a_recovery_action_that_fails_or_cannot_run_is_no_pass`.

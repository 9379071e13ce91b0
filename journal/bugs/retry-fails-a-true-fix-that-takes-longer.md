# `retry` failed a true fix that takes longer

**Found by** a model that tested the fixes to findings.

**Cause.** A restart was shifted into the new driver's last check. The old driver had ended by then, which counted as passing. No release had this.

**Fix.** A failure in the last quarter is [excused](../evidence-for-a-fix.md#margins) unless a sweep reaches there or a later fault is survived, and a control must have met its faults.

**Test.** `evidence::a_last_check_at_another_time_spoils_no_fix`.

**Cost.** A bug that moves to the run's very end with no line is missed again.

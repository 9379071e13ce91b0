# A retry said `fixed` though its moved faults were cut off

**Found by** a tester, a model.

**How it showed.** Half a fix recovered slowly, so the runs whose moved fault met the bug reached `real_limit`. `retry`
exited with 0.

**Cause.** A shift with no verdict was dropped like one that failed in another way.

**Fix.** A shift that is lost or cut off leaves its trial with no verdict.

**Test.** `a_moved_fault_whose_run_has_no_verdict_shows_no_fix`.

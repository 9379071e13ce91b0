# A base run took its branch's faults for over, and failed a history

**Found by** a tester, a model.

**How it showed.** A check before the fork reported `late-recovery` for a crash that the branch would have ended.

**Cause.** Only the base run's own faults counted as planned.

**Fix.** A base run is not told of its branches' faults, so it assumes that they may end any that is in force. See [one
proof for all histories](../one-proof-for-histories.md).

**Test.** `a_fault_that_is_kept_or_only_planned_hides_no_loss_and_a_branch_may_end_one`.

# Lost messages got no verdict after a driver's kill

**Found by** a tester, a model.

**How it showed.** A failover lost a queue's messages, and the run was `incomplete`, though its drain came a minute
later.

**Cause.** Nothing settled while a fault that was asked for was in force, or any fault was planned.

**Fix.** Settling counts from the last fault, whoever asked for it. It waits only while a fault is in force and the plan
has more, which may end it. See [one proof for all histories](../one-proof-for-histories.md).

**Test.** `a_fault_that_is_kept_or_only_planned_hides_no_loss_and_a_branch_may_end_one`.

# A `relaunch` that never started its command passed

- **Found by:** The tester of verdicts, a model.
- **How it showed:** The member was frozen, or its disk stalled, until the verdict. A `signal` to a member that stayed frozen passed too.
- **Cause:** The ledger took both for done once the kernel had been told.
- **Fix:** A kernel says when such a fault is held up, and again when it has acted. It is owed in between.
- **Test:** `a_fault_that_is_held_up_or_unseen_until_the_verdict_is_owed`.
- **Cost:** None.
- **What failed, or was rejected:** To await the start after every `relaunch` would take the pass from a caller that asks for one and then for its report.

# `retry` made one power loss a rolling restart

- **Found by:** A tester of `retry`, `shrink`, `why` and `failures`, which was a model.
- **How it showed:** A store that lost its data in every plain run was `fixed`.
- **Cause:** Each member's part of the fault was aimed at that member's own line.
- **Fix:** Faults and undoings that had one time keep one time. [The design](../evidence-for-a-fix.md) has what was rejected.
- **Test:** `planted::no_change_that_keeps_a_bug_is_taken_for_a_fix`.

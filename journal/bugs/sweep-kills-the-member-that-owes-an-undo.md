# A sweep killed the member that owed an `undo`

**Found by** a tester, a model, at 38a5cfa4.

**How it showed.** With `overlap = 2`, a member stayed in maintenance, and a sound system failed.

**Cause.** Any fault could overlap a custom action.

**Fix.** A sweep plans no stop of a member during its action, and a random stop gives way while an `undo` is owed. See [faults that have an id](../fault-identity.md).

**Test.** `no_random_stop_is_planned_while_a_member_owes_an_undo`, and `a_random_fault_leaves_a_written_drift_and_a_member_that_owes_an_undo` in `fault_courses.rs`.

# Random faults spoiled written ones if either was aimed

**Found by** a tester, a model, at 38a5cfa4.

**How it showed.** Sound sweeps were `incomplete`, and a written drift was cut short in branches that passed.

**Cause.** An aimed fault clashed only with its twin, and only stops made a random fault give way.

**Fix.** An aimed fault clashes for each member that it might choose. A random fault gives way to a written drift too, and a miss that it may have caused is `untried`. A sweep whose only candidate drifts throughout its window now has only untried branches, and says so. See [faults that have an id](../fault-identity.md).

**Test.** `a_random_stop_keeps_clear_of_a_written_one_if_either_is_aimed`, and `a_random_fault_leaves_a_written_drift_and_a_member_that_owes_an_undo` in `fault_courses.rs`.

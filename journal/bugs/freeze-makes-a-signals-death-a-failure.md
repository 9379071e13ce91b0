# Other faults used up a wrapper's time to pass a signal's code on

**Found by** a model that tested recent changes to verdicts. A `freeze`, a `STOP` or a `throttle` held a wrapper up for over 1 s, so a right program failed.

**Cause.** That second was plain cluster time. A thaw renewed only the time for a shutdown, even if it had run out.

**Fix.** Both times are counted down. They stand still while the member is frozen, the process or one of its wrappers is stopped, or the disk is
slow, and a throttle stretches them.

**Test.** `time_that_faults_take_from_a_wrapper_does_not_count_against_it`.

**Cost.** A throttle also stretches the time of a wrapper that only sleeps, so its own exit with that very code is excused for longer.

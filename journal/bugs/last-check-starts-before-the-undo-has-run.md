# The last check started before the `undo` had run

**Found by** a tester, a model, at 38a5cfa4.

**How it showed.** An `eventually_` command saw a member in maintenance, and a sound system failed.

**Cause.** It waited only until the undoings had been handed out.

**Fix.** The first and last commands wait until no hunt is acting. If an `undo` never ends, the run is `incomplete` at its limit. See [faults that have an id](../fault-identity.md).

**Test.** `the_last_test_command_starts_when_every_undo_has_finished` in `fault_courses.rs`.

# A quiet period made a later fault vanish

**Found by** a tester, a model, at 38a5cfa4.

**How it showed.** A power loss at 60 s never happened, and the run passed.

**Cause.** The period noted the aimed fault's kill, so that its recovery action would be skipped. The aimed end was left out whole, so the next `restart` used the note up.

**Fix.** A fault with an end of its own needs no note: its end finds its id no longer in force. See [faults that have an id](../fault-identity.md).

**Test.** `a_quiet_period_that_ends_an_aimed_fault_swallows_no_later_one` in `fault_courses.rs`.

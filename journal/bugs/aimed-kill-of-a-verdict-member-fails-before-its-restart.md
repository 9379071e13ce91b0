# An aimed kill of a verdict member failed the run before its restart

**Found by** a tester, a model, at 38a5cfa4.

**How it showed.** `kill = "one of client"` with a `lasting` gave "killed and not restarted" at once.

**Cause.** The verdict asked each later fault which member it starts, and the end of an aimed fault named none.

**Fix.** Such an end may start any of its candidates, and an end that waits counts too. See [faults that have an id](../fault-identity.md).

**Test.** `a_fault_chooses_only_what_it_can_hit_and_waits_for_the_restart_of_a_verdict_member` in `fault_courses.rs`.

# A fault hit the old leader within one latency of an election

**Found by** a tester, a model, at 38a5cfa4.

**How it showed.** The new leader printed its line 6 ms before the fault, which killed the old one.

**Cause.** A line is news, which all shards hear one reach later.

**Fix.** The hunt chooses one reach after its time. `checks/feature_rules.py` no longer excuses a line of the last 10 ms. See [faults that have an id](../fault-identity.md).

**Test.** `a_role_is_with_the_member_that_printed_a_moment_before_the_fault` in `fault_courses.rs`.

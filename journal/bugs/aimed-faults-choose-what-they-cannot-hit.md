# Aimed faults chose what they could not hit

**Found by** a tester, a model, at 38a5cfa4.

**How it showed.** Three sound runs were `incomplete`: a link had a far end that was off, a crash took a member whose command had exited, and two kills of one time took one member.

**Cause.** A link's siblings were looked for in the lineage, a command's own exit was news only among services, and all hunts chose before any had hit.

**Fix.** An aimed link needs only one of its links, every exit is news, and hunts choose in turn. See [faults that have an id](../fault-identity.md).

**Test.** `a_fault_chooses_only_what_it_can_hit_and_waits_for_the_restart_of_a_verdict_member` in `fault_courses.rs`.

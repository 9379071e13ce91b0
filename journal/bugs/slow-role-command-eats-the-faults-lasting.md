# A slow role command ate the fault's `lasting`

**Found by** a tester, a model, at 38a5cfa4.

**How it showed.** A freeze of 6 s lasted for 1 s, and the run passed with no failover.

**Cause.** The end's time was fixed when the file was read.

**Fix.** It comes as much later as the hit did. A random fault keeps its end, and is `untried` if it lost more than half of its time. See [faults that have an id](../fault-identity.md).

**Test.** `an_end_ends_its_own_fault_and_counts_from_the_hit` in `fault_courses.rs`.

# A server that never returned from a reboot counted as recovered

**Found by** a tester, a model, at 38a5cfa4.

**How it showed.** Writes that it answered while it was shutting down met `recovers_within`.

**Cause.** Histories counted from the request for a fault.

**Fix.** They count from its last effect, and take faults for ongoing until then. See [faults that have an id](../fault-identity.md).

**Test.** `a_history_must_recover_from_the_end_of_a_reboot` in `fault_courses.rs`.

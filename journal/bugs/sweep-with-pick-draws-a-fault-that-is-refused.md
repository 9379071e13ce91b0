# A sweep with `pick` drew a fault that was refused

**Found by** a tester, a model, at 38a5cfa4.

**How it showed.** `check` rejected a valid file, and a search lost branches.

**Cause.** A delay of 0 made a fault with no flaw, which reads as a recovery action.

**Fix.** Every drawn delay is at least 1 µs. See [faults that have an id](../fault-identity.md).

**Test.** `every_random_fault_has_a_flaw`.

# `retry` said `fixed` of a raised time-out if the fault was aimed

**Found by** a tester, a model, at 38a5cfa4.

**How it showed.** A time-out of 700 ms passed for a fix, though the sweep's flushes take up to 2 s.

**Cause.** Sizes were drawn afresh only for actions that were not wrapped.

**Fix.** The action is now the real one, and a new draw must have the same group. See [faults that have an id](../fault-identity.md).

**Test.** `an_aimed_fault_gets_other_sizes_and_keeps_its_aim_and_its_end`.

# `retry` said `fixed` though its aimed fault never acted

**Found by** a tester, a model, at 38a5cfa4.

**How it showed.** The new programs used another port, no packet met the partition, and `retry` exited with 0.

**Cause.** The record had the unmet need under the plain fault, and `retry` looked under the aimed one.

**Fix.** The record has it under the fault as it was asked for. See [faults that have an id](../fault-identity.md).

**Test.** `a_sweep_with_a_pick_is_no_pass_if_a_process_or_a_protocol_never_acted` in `fault_courses.rs`, whose tally looks the need up in the same way.

# A sweep with `pick` passed though a process or a port never acted

**Found by** a tester, a model, at 38a5cfa4.

**How it showed.** A mistyped process, path or port left the exit code at 0.

**Cause.** The tally did not look inside an aimed fault.

**Fix.** It counts the fault under its process, path or port, and under its role too. See [faults that have an id](../fault-identity.md).

**Test.** `a_sweep_with_a_pick_is_no_pass_if_a_process_or_a_protocol_never_acted` in `fault_courses.rs`.

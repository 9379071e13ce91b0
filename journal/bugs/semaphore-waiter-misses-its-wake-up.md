# System V semaphores' waiters missed their wake-up

**Found by** a model that tried cases from public bug reports. One slept through a zero, and another got `EIDRM` for a unit that had been
posted.

**Cause.** A change only woke the waiters, and each tried again when it next ran.

**Fix.** They stand in a `Line`, which every change serves, those of `semctl` and of undoing too. Waits for zero go first.

**Test.** `a_semaphore_serves_its_waiters_at_each_change` in `ipc_handover.c`.

**Cost.** Each operation looks at every waiter of its set, where it used to wake them all. Not measured.

# A priority-inheriting mutex was not handed over

**Found by** a model that tried cases from public bug reports. Its last holder took it again in 21 of 30 tries, and never on Linux.

**Cause.** An unlock only freed the word, and woke the waiters.

**Fix.** It names the oldest waiter as the owner. One that is killed before it runs passes the lock on.

**Test.** `a_priority_inheriting_mutex_goes_to_its_waiter` in `ipc_handover.c`.

**Cost.** None that is known. Speed was not measured.

**Left.** The other waiters queue anew in the order in which they run, so the seed may change their order.

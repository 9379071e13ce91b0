# A sweep that the last release had queued owed more after the upgrade

**Found by** a model that tested the operator's tools. Drawn `disk` faults that met no flush had passed, and were now all `untried`.

**Cause.** No drawn fault got the waiver of an earlier format, since some had always left their branches untried.

**Fix.** Only those go without it: one that is known at once to be idle, a `crash`, and one that needs a process, a file, a packet or a request that format 3 asked for too.

**Test.** `ledger::a_drawn_fault_of_format_3_owes_only_what_it_did`.

**Cost.** Such a sweep passes as weakly as it did.

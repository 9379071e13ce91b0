# A drawn `restart` booted a member that the driver had killed

**Found by** a model that tested verdicts. A service with no standby passed a test of failing over.

**Cause.** Only an undoing of the same kind of stop gave way.

**Fix.** Each stop in [a member's life](../members-lives.md) has its authors, and a drawn fault that would end another's is left out, with its undoing.

**Test.** `ledger::a_drawn_fault_ends_no_stop_of_the_drivers_or_the_files`.

**Cost.** Such a branch is untried.

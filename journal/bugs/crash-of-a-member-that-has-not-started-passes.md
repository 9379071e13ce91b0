# A crash of a member that had not started passed

**Found by** a model that tested verdicts. `crash` and `relaunch` came while the service waited for a health check, and it could not have survived them.

**Cause.** Each fault chose for itself whether doing nothing mattered, and these gave a notice at most.

**Fix.** Every fault has an effect in [the ledger](../ledger.md). One that lasts, such as a freeze or a partition, is met if its members start while it is in force. For a `crash` the kernel says whether it found a process.

**Test.** `ledger::a_fault_is_owed_until_it_has_acted_unless_it_is_optional_or_was_stored_before`.

**Cost.** A second `kill` of a member that is off is owed too, as when a zone is killed after one of its members. It needs `optional = true`.

# A drawn `kill` cut the file's `reboot` short

**Found by** a model that tested verdicts. A server that fails at the end of its shutdown passed.

**Cause.** A draw took a reboot to be over at once.

**Fix.** A shutdown in [a member's life](../members-lives.md) has an author, and no drawn fault touches a member that is shutting down for another.

**Test.** `ledger::a_drawn_fault_ends_no_stop_of_the_drivers_or_the_files`.

**Cost.** Such a branch is untried, unless it fails.

# A fault at set-up was undone at once, and passed

**Found by** a model that tested verdicts. A partition at 0 s was healed within a millisecond for the `first_` command.

**Cause.** It came before the template was chosen, so it was not left out, and being undone did not count.

**Fix.** A planned fault that is undone for a `first_` is owed.

**Test.** `compose::ledger::a_fault_that_is_undone_for_the_first_command_is_owed`.

**Cost.** Not taken: to put it in force again afterwards, which would give it a time that nobody planned.

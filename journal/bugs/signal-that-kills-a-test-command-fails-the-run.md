# A signal that killed a test command failed the run

**Found by** a model that tested verdicts. A `signal` for a name that a driver had too broke its assertion.

**Cause.** Only the member's own command asked whether a fault had ended it.

**Fix.** A test command asks the same, and is then cut short. If the checks need it, the run is `incomplete`, or `untried` if the signal was drawn.

**Test.** `compose::ledger::a_test_command_that_a_signal_kills_is_cut_short`.

**Cost.** Not taken: to leave out every drawn signal beside such a command, since most hit other processes.

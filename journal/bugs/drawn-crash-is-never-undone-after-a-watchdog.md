# A drawn `crash` was never undone after a watchdog

**Found by** a model that tested verdicts. Once a watchdog had ended a guest's `crash`, each later `relaunch` still gave way to it.

**Cause.** Stops were kept in three lists, and a reset cleared one.

**Fix.** There is one list, in [a member's life](../members-lives.md).

**Test.** `ledger::a_drawn_stop_is_undone_however_the_drivers_own_has_ended`.

**Cost.** None.

# A drawn `STOP` was never undone after a driver's own `CONT`

**Found by** a model that tested verdicts. A driver asked for a `STOP`, and ended it with `kill -CONT` through `exec`. Each later drawn `CONT` gave way to that stop.

**Cause.** Only a fault could end a stop in the books.

**Fix.** The kernel says when the last process that a fault stopped has been continued or has ended, and [a member's life](../members-lives.md) takes that in.

**Test.** `ledger::a_drawn_stop_is_undone_however_the_drivers_own_has_ended`.

**Cost.** One stop of the cluster each time.

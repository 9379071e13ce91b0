# A service that a signal had stopped was never started again

**Found by** a model that tested verdicts. A server that exits with 0 on `TERM` stayed down through a planned `restart`.

**Cause.** Every exit with 0 was taken for a finished job.

**Fix.** An exit in [a member's life](../members-lives.md) has an author. One with 0 within 90 s of a fault's `TERM`, `INT`, `QUIT` or `KILL` is no completion, so a fault or a quiet spell starts the service again. A start that finds a completed job is owed.

**Test.** `compose::ledger::a_service_that_a_signal_has_ended_has_not_completed`.

**Cost.** A job that completes just after such a signal may run twice. A verdict member that exits with 0 has still succeeded.

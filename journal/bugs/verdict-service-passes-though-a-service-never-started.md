# A verdict passed though another member had never started

**Found by** a model that tested verdicts. A service whose command is `false` still waited for a health check. So did a plain member whose `start` came after the verdict.

**Cause.** Only the end of a `duration` looked for services that had not started.

**Fix.** Each member's start is a debt of [the ledger](../ledger.md).

**Test.** `compose::ledger::each_service_must_start` and `ledger::a_member_must_start_before_the_verdict_unless_a_fault_keeps_it_off`.

**Cost.** A spare member with a far `start`, which a driver only sometimes boots, must now be killed at 0 s instead. Not taken: to wait for the member, since the verdict would still have been given without it.

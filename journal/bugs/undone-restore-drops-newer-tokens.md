# Undoing a restore dropped the newer tokens

**Found by** a model that tested the store, restores and backups. It was read from the code.

**Cause.** The state in between lacked them, which counted as a revocation.

**Fix.** [A revocation is a record.](restore-that-is-run-again-drops-every-token.md)

**Test.** `a_restore_that_is_undone_costs_no_token`. It was not seen to fail.

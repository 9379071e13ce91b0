# A restore brought back a token that was revoked as it began

**Found by** a model that tested the store, restores and backups. The revocation came while it checked the backup.

**Cause.** It read the store's state before it stopped the leader.

**Fix.** It takes that from its own claim of the log: [A restore as one fenced operation](../fenced-restores.md). The test for another farm is of the very state that it claims.

**Test.** `a_token_stays_revoked_whenever_in_a_restore_that_was_confirmed`. It uses new interfaces, so it was not run on 9b1f49ad. The tester's script, which failed there, now passes.

# An undone restore revoked the tokens that 9b1f49ad had made

**Found by** a model, the tester of the fixes to the store and the guards. Each that was made after the first backup was refused for good.

**Cause.** That release revoked by deleting, so a token that a later state lacked was taken for revoked. A state that a restore had set back counted as later too.

**Fix.** Across epochs, absence counts only for a backup whose state no later release has written to, which shows in its having no date. From then on every revocation has a record.

**Test.** `an_earlier_releases_token_that_only_a_restore_dropped_is_not_revoked`.

**Cost and limits.** If the backup for undoing is itself from before the upgrade, those tokens are still revoked, since nothing tells them from ones that were.

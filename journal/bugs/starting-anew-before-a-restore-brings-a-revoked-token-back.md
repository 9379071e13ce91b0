# Starting anew before a restore brought a revoked token back

**Found by** a model, the tester of the operator's tools.

**How it showed.** `up` was started once on a lost folder, which was then restored. A token that had been revoked since the backup worked.

**Cause.** A place has one note, and the empty farm's replaced it.

**Fix.** A note with revocations is kept under its farm's name before another farm's replaces it.

**Test.** `an_up_that_started_anew_serves_a_restored_farm_with_its_tokens_and_revocations`.

# A restore into a new place brought a revoked token back

**Found by** a model, the tester of the fixes to the store and the guards. The token worked again, though the controller's note of the lost place listed it.

**Cause.** Notes were looked up only by the name of the place.

**Fix.** As it starts, a controller takes the revocations from all of its user's notes of the same farm.

**Test.** `a_revocation_outlasts_a_restore_under_another_name`.

**Cost and limits.** Each start reads every note, which was not timed. A token that is revoked in a trial is revoked in the real farm [at its next restore](revocation-in-a-trial-revokes-the-real-farms-token.md), if their controllers share a folder of notes.

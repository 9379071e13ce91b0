# A revocation in a trial revoked the real farm's token

- **Found by:** The tester of the farm and its tools, a model.
- **How it showed:** A token was revoked in a trial of a restore on the controller's machine. The real controller revoked it too, at its next start.
- **Cause:** It took the revocations of [every place's note](restore-into-a-new-place-brings-a-revoked-token-back.md).
- **Fix:** Another place's note does not count if its epoch is later than the state's.
- **Test:** `a_revocation_in_another_place_counts_unless_it_is_of_a_later_epoch`.
- **[Left](revocation-in-a-copied-store-revokes-the-real-farms-token.md):** A later restore of the real farm still takes the trial's revocations, since nothing says which place was the trial.
  A trial that is a plain copy of the store has the same epoch, so its revocations count at once.
- **What the first fix missed:** A note that was set aside lost its epoch, as a second tester showed. It keeps it now, which was checked with separate processes.

# A revocation in a copied store revokes the real farm's token

- **Found by:** A tester of the latest fixes, a model.
- **How it showed:** The trial ran on the controller's machine. A restored trial does the same at the real farm's next restore.
- **Cause:** [Only a later epoch](revocation-in-a-trial-revokes-the-real-farms-token.md) marks a note as a trial's.
- **Fix:** None: it is open. Nothing says which place was the trial, and to bring a revoked token back is worse.
- **Test:** `reproducers/open/revocation-in-a-copied-store-revokes-the-real-farms-token.sh`.

# A revocation in a copied store revokes the real farm's token

- **Found by:** A tester of the latest fixes, a model.
- **How it showed:** The trial ran on the controller's machine. A restored trial does the same at the real farm's next restore.
- **Cause:** [Only a later epoch](revocation-in-a-trial-revokes-the-real-farms-token.md) marks a note as a trial's.
- **Fix:** None: it is open. Nothing says which place was the trial, and to bring a revoked token back is worse.
- **Attempt that failed:** A build ignored other places' notes if this place had its own of the same epoch. That mended the copy and not the later restore. But the script's commands are also those of an operator who moves a store with `cp`, revokes a leaked token, loses the new disk and goes back to the old one. That token worked again. Likewise two restores of one backup are a trial and a real one, or two real ones. No rule can serve both.
- **Way round:** Give a trial its own `XDG_STATE_HOME`.
- **Test:** `reproducers/open/revocation-in-a-copied-store-revokes-the-real-farms-token.sh`.

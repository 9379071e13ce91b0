# A stored episode passed where it had been incomplete

- **Found by:** The author of cb97e6c0, which brought it in, and a tester; both are models. No release had it.
- **How it showed:** An episode of format 4 passed though its server had gone into the background, a `wipe` had spared its database, or a job had turned the second link on the way to a mount. 0ff946fc gave `incomplete` for the first two, and mounted the new target for the third.
- **Cause:** The guesses of 0ff946fc were deleted, and waivers that were wider stood in for them.
- **Fix:** Nothing is waived where format 4 guessed. Its mounts have only their first link, so any link or folder of that volume that is replaced counts as a change.
- **Cost:** A stored episode that passed by a right guess is now `incomplete`. Its message names the key, and the changelog has the step.
- **Test:** The three tests of `compose::declared` that call `run_in_format_4`.

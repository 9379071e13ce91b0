# A branch with a long name could not be replayed, shrunk or run alone

- **Found by:** The tester of bad input and limits, which was a model.
- **How it showed:** With 120 bytes in the two names together, all four ways refused it.
- **Cause:** `EPISODE.BRANCH` was held to the limit of one name.
- **Fix:** Limits are checked once, at submission, and agents check only the rules that keep them safe. An episode that has `as_branch` or `follow`
  has the room of its parts. A name that Lockstep puts together is shortened in its middle if it would not fit.
- **Test:** `result_folders::a_branch_with_long_names_runs_again_in_every_way_and_keeps_its_folder`, and `derived` in the episode crate.
- **Cost:** None.

# A branch with many faults could not be replayed

- **Found by:** The tester of bad input and limits, which was a model.
- **How it showed:** 6,000 faults in the episode and 6,000 in the branch were refused as 12,000.
- **Cause:** The sum was held to the limit of one list.
- **Fix:** Limits are checked once, at submission, and agents check only the rules that keep them safe. An episode that has `as_branch` or `follow`
  has the room of its parts. A file that Lockstep spelled out may have 512 MiB.
- **Test:** `derived::a_branch_has_the_room_of_its_parts_and_a_typed_episode_has_not` in the episode crate.
- **Cost:** Only the size of a submission bounds such an episode's faults.

# A repeated deletion took a later copy's results

- **Found by:** The tester of the recent fixes of the store, a model. It was a regression of 6bd64b4d, [an attempt at late writes](late-write-outlives-its-deleted-batch.md). Its script was lost, so this account is from the code.
- **How it showed:** Results that one copy of the store had confirmed were deleted by a leader on another copy, which had given that cluster up.
- **Cause:** The store listed what it had lately deleted, and each leader on it deleted those folders again, with no look at the mark. No id is used twice in one history, but two copies of a store share the ids of the clusters that ran when they parted.
- **Fix:** The repeats are undone. What turns up under a deleted name is a stray like any other.
- **Test:** `results_that_are_put_back_after_their_deletion_stay_for_a_store_that_names_them`.
- **Cost:** A late write again stays until the sweep after retention.

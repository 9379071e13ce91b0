# A large sweep kept breaking agents' links

- **Found by:** The tester of bad input and limits, which was a model.
- **How it showed:** 48 of another user's 60 requests failed, and no branch ran.
- **Cause:** Each `Prepare` had all 10,000 branches, 78 MB in one message.
- **Fix:** A trunk gets an outline, and any call of over 256 KiB, such as a fork with many long branches, is a parcel that the agent fetches. The part
  counts as held from the parcel's announcement, so a removal that overtakes it still finds it.
- **Test:** `farm_sizes::a_trunk_is_not_sent_its_branches_faults_and_large_calls_arrive`, end to end.
- **Cost:** The link's protocol changes, and a large call takes one more request.

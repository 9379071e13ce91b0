# A host whose ended records passed 64 MiB could not join again

- **Found by:** The tester who recorded requests under faults, and the tester of bad input and limits. Both were models.
- **How it showed:** After a restart of the controller during a search, the host stayed lost.
- **Cause:** `Hello` had every ended part's record.
- **Fix:** `Hello` only names parts. Each record follows when the link has nothing else to say, or as a parcel.
- **Test:** `farm_sizes::a_host_joins_again_with_ended_records_that_no_message_could_hold_together`, end to end.
- **Cost:** The link's protocol changes.
- **Tried, and left:** With eight records of 9 MB the test passed without the fix, probably since not all had ended yet. With twelve it fails.

# A slow backup had no snapshot of a running search

**Found by** the second tester of the operator's tools, a model.

**How it showed.** A copy listed the objects and read them 3 s later. After a restore the search could never go on.

**Cause.** Each snapshot has a new name, and the last one is deleted at once.

**Fix.** Each is also written over `spare.sealed`. That stands in if no other is there, and it is not older than the one that the store names.

**Test.** `a_search_goes_on_from_its_latest_snapshot_and_from_no_earlier_one`, which now also checks that an older spare is refused.

**Cost.** Each snapshot is written twice, side by side. Not measured. Such a copy lacks the results of runs that ended after its listing.

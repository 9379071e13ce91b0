# A lasting 500 counted as lost data

**Found by** a model, by reading. It came from [the fix for one object that always gives 500](s3-500-for-one-object-stops-the-farm.md).

**Cause.** Such an object counted as damaged everywhere. So a leader could pass over a stored ending and delete it or run its episode again, run a finding again, take a cluster's output for missing, write over a log's label, or call the log lost. AWS says that a 500 passes.

**Fix.** Those reads, and every listing, now wait for it as for an outage. A finding is neither run again nor waited for. Where nothing is given up the object is still reported, with the words that it may come back:
`collect` writes the rest and exits with 3, a batch waits, and an upload may be sent again.

**Rejected.** Waiting everywhere brings back the hang that the earlier fix ended.

**Test.** `nothing_is_given_up_for_an_object_that_keeps_giving_500`.

**Cost.** An ending or an entry of the log that gives 500 for ever holds up what needs it, until someone deletes it.

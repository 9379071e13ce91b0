# A claim that S3 kept answering with 409 could leave a hole in the log

**Found by** a tester of the operator's tools, a model, by reading.

**How it showed.** Against a mock: the number counted as taken though nothing had been written. The leader would claim the next, and the log would then look damaged.

**Cause.** Once its retries are spent, the library reports a 409 as it does a name that is taken.

**Fix.** After a 409 the name counts as taken only if the object is there.

**Test.** `a_claim_that_only_clashed_is_not_taken_for_somebody_elses`.

**Cost.** One more request in that case.

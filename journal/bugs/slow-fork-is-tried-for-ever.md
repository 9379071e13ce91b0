# A fork that always outlasted its lease was tried for ever

**Found by** a model, by reading.

**How it showed.** It was not seen.

**Cause.** Such a loss does not count, and each try had the same lease.

**Fix.** A trunk's next fork gets as much longer as its failed one took.

**Test.** `a_fork_that_has_failed_slowly_gets_longer_leases`, with a played agent.

**What failed, or was rejected.** Counting it would fail sound episodes for a host's stalls.

# A verdict lacked the warp log that its batch had asked to keep

**Found by** [the outside check](../checking-teams-and-moves.md), once, on S3.

**How it showed.** A cluster ended while an empty bucket stood in for the farm's. Its verdict and output were whole, and its warp log got 404.

**Cause.** An agent hands in its output and then its warp log. A new leader asks again for what the store lacks, but looked only for the output. A backup that is made between the two writes leaves the same gap.
That the log went to the empty bucket is inferred from the times.

**Fix.** The leader looks for the warp log too, if the cluster keeps one.

**Test.** `a_warp_log_that_the_store_lacks_is_handed_in_again`.

**Cost.** None: it is the same listing.

**What failed, or was rejected.** Handing in the log first would cover a backup, but not a store that is away for only the first write.

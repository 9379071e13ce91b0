# A run that went on from a checkpoint hid that its first host was sick

**Found by** a model that read the change which brought checkpoints.

**Cause.** The leader asked about the lost attempts' hosts only as it launched the next. If one was closed after that, the verdict counted and got no notice, though that host may have computed nearly all of the run.
Before checkpoints, a new attempt owed nothing to a lost one.

**Fix.** Such a run is its earlier hosts' run too. If one of them is closed when it ends, it is a lost attempt, and the next starts afresh. The report names them in `resumed_from`, so a later finding adds its notice.

**Cost.** It names the hosts of all lost attempts, also of one that left no checkpoint. An audit that no host can repeat still names only the last host in its notice.

**Test.** `a_run_that_went_on_from_a_checkpoint_is_judged_by_its_earlier_hosts_too`.

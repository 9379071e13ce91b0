# Eight callers who polled a spread cluster's status stopped it

**Found by** the tester of the core, a model.

**How it showed.** `resume --until` had no answer in 20 s, and the clock stood still.

**Cause.** Each status stops the cluster for two round trips, and the stops overlapped.

**Fix.** Callers share one reading at a time, which began after they asked. The next waits as long as the last took, up to 100 ms.

**Test.** `shared_read::tests::many_callers_get_fresh_readings_with_gaps_between`. The reproducer passes.

**Cost.** A status right after another takes up to twice as long.

**What failed, or was rejected.** Queueing a new stop behind earlier requests would serve `resume`, but leave the clock standing, and make a status wait for a long fork.

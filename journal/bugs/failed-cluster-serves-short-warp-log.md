# A failed cluster's warp log lacked warps whose effects were seen

**Found by** the tester of the core, a model.

**How it showed.** `warps` gave up to 1,016 fewer than the report counted, and `logs` had lines from after them.

**Cause.** Each survivor hands in its log, and the first was served, though a host with nothing to do is up to 1,024 warps behind.

**Fix.** The largest is served. Logs are prefixes of each other, so that one covers every survivor's output. Past 64 MiB each drops its oldest segments, and the largest may then not be the latest.

**Test.** `warps::a_failed_cluster_serves_the_warps_that_only_a_later_survivor_had`.

**Cost.** None.

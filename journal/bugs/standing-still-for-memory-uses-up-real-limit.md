# Standing still for memory used up `real_limit`

**Found by** a tester of the farm under load, a model.

**How it showed.** Other programs left a host short of memory, so all forks but one stood still. Branches that needed 3 s of their 5 s ended as `incomplete`.

**Cause.** The agent holds such forks at a fork stop, and a cluster counted as running there. The same was true of a host that is cut off, and of a fork's source.

**Fix.** No time at a fork stop counts as the cluster's real time. The deadline at which a cluster is stopped by force stays set, and is put back at each stop
that all parts reach, or at each upkeep if there is only one part.

**Test.** `real_time_is_not_counted_at_a_fork_stop_and_is_again_after_it`.

**Cost.** `wall_seconds` leaves that time out too, as it does a move's. A spread cluster that one single stop holds for 10 s more than is left of its limit is still ended.

**What failed, or was rejected.** The first version cleared the deadline at a fork stop. But the `status` of a spread cluster is such a stop,
and a peer that stalled just then would have kept the limit from ever acting.

# A controller that was cut off, but heard a caller, lost every cluster

**Found by** a tester of the farm, a model.

**How it showed.** The only controller was cut off from its hosts for 20 s, and an operator ran `lockstep hosts`. Every caller's cluster failed.

**Cause.** Any request counted as proof that the leader was not [the one that is cut off](lone-controller-of-one-host-cut-off-loses-started-clusters.md).

**Fix.** If two or more hosts fall silent together and none is left, those with callers' clusters keep their leases for ten minutes, whoever is heard, and so do those clusters' owners. One host, or hosts whose links were closed, cannot be told from dead ones. They are shown as lost as before, but their callers' clusters fail only once a request is about clusters, or other hosts are back.

**Test.** `hosts_that_fall_silent_together_keep_callers_clusters_for_ten_minutes_whoever_is_heard` and `the_only_host_that_was_lost_brings_a_callers_cluster_back_unless_somebody_has_needed_an_answer`.

**Cost.** If all of several hosts lose power at once, `wait` hears of it after ten minutes, or when an agent is back. In a cut from the only host, `lockstep status` still costs its clusters: a caller must hear of a death in seconds.

**What failed, or was rejected.** The first version did not count an owner's renewal as such a request, which an older test showed.

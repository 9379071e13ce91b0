# `status` left out ended clusters while the object store failed

**Found by** the tester of the known bugs, a model.

**How it showed.** It exited 0 with a list that lacked a failed cluster.

**Cause.** Every error counted as "removed meanwhile". Stranded clusters were never listed.

**Fix.** An outage fails the request. A cluster whose objects are missing or damaged is listed as `unreadable`, so it hides no other, and can be removed.

**Test.** In `farm/placing/tests.rs`: `a_list_has_a_cluster_whose_results_are_lost`.

**Cost.** Lists have a new state.

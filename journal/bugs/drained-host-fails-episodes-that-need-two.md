# Draining one of two hosts failed an episode that needs both

**Found by** the tester of the operator's tools, a model.

**How it showed.** An episode that had just passed on both got `cluster-failed` in 6 s.

**Cause.** Only open hosts counted as larger, so it was put on one again, and each shortage was its own.

**Fix.** A kind that has outgrown the open hosts waits for those that are draining, silent or lately lost, and says so.

**Test.** `a_host_that_is_away_is_waited_for_only_by_a_cluster_that_has_outgrown_the_rest`, in `farm/placing/room/tests.rs`.

**Cost.** None.

# `drain --wait` exited with 0 though its clusters had died

**Found by** a tester of the operator's tools, a model.

**How it showed.** The agent was killed and started again during the wait.

**Cause.** Only the deadline counted clusters as unmoved, and the host was never seen lost.

**Fix.** A cluster that fails with a drained host counts too.

**Test.** `a_cluster_that_dies_with_its_agent_during_a_drain_counts_as_unmoved`.

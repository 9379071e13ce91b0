# A started cluster passed though a freeze had kept a member from running

- **Found by:** A tester of the clients, a model.
- **How it showed:** With a freeze at 1 µs, `start` and `wait` gave a pass, and `run` and the replay of that pass gave `incomplete`.
- **Cause:** [The doubt](member-frozen-in-its-skew-never-runs-and-passes.md) was dropped in any cluster that a caller steers, and a replay is not steered.
- **Fix:** Every cluster owes that start by its verdict. It is only left out of what a running cluster's record holds against a pytest test.
- **Test:** `a_started_cluster_too_owes_the_start_of_a_member_that_is_frozen_in_its_skew`.
- **Cost:** None.

# A search passed branches that ended before their faults

**Found by** the tester of verdicts, a model.

**How it showed.** No branch had more than one of its three faults, and the search counted all as passed and exited with 0.

**Cause.** The search overruled the agent's `incomplete` unless one of the file's own faults was missed.

**Fix.** [The ledger](../ledger.md) ends such a branch as `untried`, and a search with no whole branch [is no pass](../one-conclusion.md).

**Test.** `a_sweep_needs_its_faults…` for the outcome, and the simulated `each_branch_is_counted_once…` for the count.

**Cost.** A search whose driver is too short for its `faults` and `gap` exits with 1.

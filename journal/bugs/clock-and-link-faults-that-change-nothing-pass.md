# `clock` and `link` faults that changed nothing passed

- **Found by:** The tester of verdicts, a model.
- **How it showed:** A `clock` fault's member stayed off, or the step was taken back first. Or a `link` between zones asked only for less than the episode's latency.
- **Cause:** Each counted as having acted.
- **Fix:** A planned `clock` fault of a member that is off is owed until that is up. The other two are idle, unless the `link` ends an earlier one.
- **Test:** `a_fault_that_is_held_up_or_unseen_until_the_verdict_is_owed`.
- **Cost:** None.

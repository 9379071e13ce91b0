# `shrink` dropped the `heal` of a partition that it kept

- **Found by:** A tester of `retry`, `shrink`, `why` and `failures`, which was a model.
- **How it showed:** A correct program failed the shrunk plan too.
- **Cause:** One `heal` belonged to the last partition alone, and was kept only for timeouts.
- **Fix:** Each fault that stays is undone no later than it was. [The design](../evidence-for-a-fix.md) has what was rejected.
- **Test:** `twins::a_correct_twin_passes_every_plan_that_a_shrink_tries`.

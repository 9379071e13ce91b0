# A stored episode passes with its driver killed

- **Found by:** A tester of the rules for signals, crash loops and pytest, a model.
- **How it showed:** A false pass. A `branch.toml` of 0ff946fc in which a `TERM` ends the driver of `driver & wait` was `incomplete`, and passed after the upgrade. So did one that had failed for a loop with fewer than three errors by its verdict.
- **Cause:** Every signal of format 4 counted as `expected`, and its runs waited only for a loop.
- **Fix:** Format 4 gets the rule for signals, and waits for every service with a late error, as it did.
- **Test:** `signal_faults.rs`, and `a_stored_episode_still_fails_for_a_loop_that_had_only_begun_at_its_verdict`.

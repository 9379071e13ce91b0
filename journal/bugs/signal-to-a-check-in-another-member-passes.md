# A signal to a check in another member passes

- **Found by:** A tester of the rules for signals, crash loops and pytest, a model.
- **How it showed:** A false pass. A verdict member runs `/run/lockstep/exec db sh -c 'check & wait'`, and a fault kills the check in `db`.
- **Cause:** Only the verdict member's own processes and test commands counted as checkers.
- **Fix:** The kernel reports the members whose running commands a signal has reached.
- **Test:** `a_signal_to_a_check_that_a_verdict_member_runs_elsewhere_must_be_expected`.

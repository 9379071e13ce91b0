# Drivers that a `TERM` kills under `wait` pass

- **Found by:** The tester of the latest fixes to verdicts, a model.
- **How it showed:** A verdict member that runs `a & b & wait` passes though a fault's `TERM` killed both before their checks.
- **Cause:** A bare `wait` gives 0, and the rule for a killed driver looks only at pipelines. 9b1f49ad does the same.
- **Fix:** None: it is open, and has had no attempt.
- **Test:** Its script, in `reproducers/open`.

# `--only-failed` ran everything again after `--brief`

- **Found by:** A tester of the farm's plans, a model.
- **How it showed:** After `run --repeat 20 --brief` had 6 failures, `--only-failed` ran all 20. No verdict was wrong.
- **Cause:** A folder counted as an earlier run's only if it had `record.json`, and `--brief` writes only `report.json` for a pass.
- **Fix:** The report is read from any folder of that name. The message with exit code 5 also no longer suggests `collect`.
- **Test:** `repeats_of_failures.rs`.

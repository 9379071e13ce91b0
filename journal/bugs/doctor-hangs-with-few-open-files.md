# `doctor` was silent for four minutes with 256 open files

**Found by** the tester of the operator's tools, a model.

- **Cause:** A guest kernel that cannot start is its host's fault, so the trial episode got 30 attempts, and the findings were printed after it.
- **Fix:** There is no trial under a limit that is too low. Any other is stopped after a minute.
- **Test:** `loose_ends::doctor_tries_no_episode_under_a_limit_that_is_too_low`. The minute has none.
- **Cost:** Under a low limit, a fault that only the trial finds shows at the second `doctor`.

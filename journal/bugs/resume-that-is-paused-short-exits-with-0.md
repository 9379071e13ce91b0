# `resume --until` exited with 0 when another caller paused the cluster first

- **Found by:** A lead from the model that mended the same in Python's `advance`.
- **How it showed:** A script went on as if the cluster had reached its time.
- **Cause:** The reply comes at any pause, and the command looked only for a verdict in it.
- **Fix:** `start`, `resume` and `replay` exit with 3 if the clock is short of `--until` and there is no verdict.
- **Test:** `mishaps::a_resume_that_another_caller_pauses_short_of_its_time_fails`.
- **Cost:** A script that interrupts its own `resume --until` with `pause` now sees that code.

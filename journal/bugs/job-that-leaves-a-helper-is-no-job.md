# A job that leaves a helper running is no job

- **Found by:** A tester of the fixes to verdicts, a model.
- **How it showed:** A project of jobs that passed in 9b1f49ad was `incomplete`, for a watchdog's `sleep` or a `tee` that had yet to end.
- **Cause:** [Each such process](server-that-exits-at-once-passes.md) was taken for a server in the background.
- **Fix:** No exit is a test unless the user has [declared](../compose-declarations.md) so, with `--verdict SERVICE`.
- **Tried first:** 0ff946fc takes it for a helper if it was told to end. So it does if it has no sign of a daemon, and is a filter or a new `sleep` after whose start the command ran another program.
- **Test:** `compose::declared::a_server_that_exits_at_once_passes_no_duration_and_a_job_needs_the_flag`.
- **Undone:** 6ac104a7 also took a process that had been mostly idle for a second for a helper. That brought back [a false pass](worker-in-the-background-passes-as-a-job.md), which is worse.
- **What failed, or was rejected:** To go by the signs alone would pass `server &`, which has yet to listen.

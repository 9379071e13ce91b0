# A job that left any process behind was no job

- **Found by:** A tester of the fixes to verdicts, a model.
- **How it showed:** A project of jobs that passed in 9b1f49ad was `incomplete`, for a watchdog's `sleep` or a `tee` that had yet to end.
- **Cause:** [Each such process](server-that-exits-at-once-passes.md) was taken for a server in the background.
- **Fix:** `machine/jobs.rs` takes it for a helper if it was told to end. So it does if it has no sign of a daemon, and is a filter, has been mostly idle for a second, or is a `sleep` after whose start the command ran another program.
- **Test:** `a_job_may_leave_a_helper_behind_but_no_server`.
- **Cost:** `worker & sleep 2` passes as a job again, as in 9b1f49ad, if the worker has no port, session or health check.
- **What failed, or was rejected:** To go by the signs alone would pass `server &`, which has yet to listen.
- **Not covered:** A job that leaves a listening helper running looks just like a script that starts a server and checks it. It still needs `verdict = true`.

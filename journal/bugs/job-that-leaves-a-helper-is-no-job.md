# A job that leaves a helper running is no job

- **Found by:** A tester of the fixes to verdicts, a model.
- **How it showed:** A project of jobs that passed in 9b1f49ad was `incomplete`, for a watchdog's `sleep` or a `tee` that had yet to end.
- **Cause:** [Each such process](server-that-exits-at-once-passes.md) was taken for a server in the background.
- **Fix, in part:** `machine/jobs.rs` takes it for a helper if it was told to end. So it does if it has no sign of a daemon, and is a filter or a new `sleep` after whose start the command ran another program.
- **Test:** `a_job_may_leave_a_helper_behind_but_no_server`.
- **Undone:** 6ac104a7 also took a process that had been mostly idle for a second for a helper. That brought back [a false pass](worker-in-the-background-passes-as-a-job.md), which is worse.
- **What failed, or was rejected:** To go by the signs alone would pass `server &`, which has yet to listen.
- **Open,** with a script in `reproducers/open`: A job that leaves any other helper running looks just like a script that starts a server and checks it. It still needs `verdict = true`.

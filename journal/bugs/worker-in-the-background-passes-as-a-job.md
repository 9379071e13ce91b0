# A worker in the background passes as a job

- **Found by:** The tester of the fixes to verdicts, a model.
- **How it showed:** A run with a `duration` of five minutes passes after 2 s. So it did in 9b1f49ad, and 8801d050 said `incomplete`.
- **Cause:** [The rule for helpers](job-that-leaves-a-helper-is-no-job.md) cannot tell it from a sound job that leaves an idle helper: both make the same calls.
- **Fix:** None: it is open. The earlier rule caught it, and took the pass from those jobs.
- **Test:** `reproducers/open/worker-in-the-background-passes-as-a-job.sh`.

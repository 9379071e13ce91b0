# A server with no ports that exited at once passed

- **Found by:** A tester of 0ff946fc, a model.
- **How it showed:** `--duration 5m` passed after 6 ms, when the only service had printed its usage.
- **Cause:** It was taken for a job that had got to its end.
- **Fix:** A run must last for its `duration`, unless a service is [declared](../compose-declarations.md) to give the verdict.
- **Test:** `compose::declared::a_server_that_exits_at_once_passes_no_duration_and_a_job_needs_the_flag`.

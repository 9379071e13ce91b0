# A driver that exited with 0 for a fault's `TERM` passed

- **Found by:** The tester of verdicts, a model.
- **How it showed:** A `signal` that was meant for a helper of the same name ended the verdict member before its check.
- **Cause:** Any exit with 0 was a success.
- **Fix:** An exit with 0 within 90 s of a fault's `TERM`, `INT` or `QUIT` to that process, or one that passes such an exit on within 1 s, is a doubt of a verdict member, until its command starts again. It cuts a test command short.
- **Test:** `a_success_that_a_faults_signal_asked_for_is_no_verdict_unless_that_is_expected`.
- **Cost:** A driver that takes `TERM` as its cue to check and finish makes the same run, and is `incomplete`. It can use `USR1`.
- **What failed, or was rejected:** The kernel's old flag, that any process had lately been told to end, would take the pass from a driver that outlives its signalled server.

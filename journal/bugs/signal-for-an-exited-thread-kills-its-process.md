# `SIGKILL` for a first thread that had exited killed the others

- **Found by:** A model, as a lead.
- **How it showed:** A process's first thread exited and another ran on. `tgkill` of the first with `SIGKILL` ended the process, and with `SIGCONT` continued it. On Linux 7.3 it succeeds, and `wait` reports neither.
- **Cause:** Those two acted on the process before anything looked at the thread.
- **Fix:** A signal that a program sends to a thread that is ending is dropped, after the checks.
- **Test:** `a_signal_for_a_first_thread_that_has_exited_is_lost` in `signal_delivery.c`. It leaves out `SIGCONT`, which was compared on one version only. **Cost:** none known.

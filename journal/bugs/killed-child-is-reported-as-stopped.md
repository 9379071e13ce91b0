# A child that had just been killed was reported as stopped or continued

- **Found by:** A tester of the core, which was a model.
- **How it showed:** After `kill(SIGKILL)`, `waitpid` with `WUNTRACED` or `WCONTINUED` gave an earlier stop or continuation. And `SIGQUIT` followed by `SIGSTOP` left the child stopped and alive.
- **Cause:** A kill kept the change that nobody had waited for, and a tracee's stop too. `SIGSTOP` acted at once, while a signal that dumps core is queued for a thread to take.
- **Fix:** A dying process has only its death to report. A stop is queued behind a signal that is about to kill.
- **Test:** `a_fatal_signal_leaves_only_the_death_to_report` in `signal_stops.c`. **Cost:** none known.

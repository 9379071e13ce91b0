# `resume --until` gave up when the leader restarted

- **Found by:** The tester of clients, which was a model.
- **How it showed:** It exited 3, though the cluster paused at that time.
- **Cause:** The order was sent once.
- **Fix:** `resume` and `fork` are sent again. A repeat that finds the cluster ended gives its verdict, and a lost fork is never claimed.
- **Test:** `long_waits::a_resume_up_to_a_time_outlasts_a_restart`.
- **Cost:** At first [a repeat undid another caller's pause](repeated-resume-undoes-a-later-pause.md).

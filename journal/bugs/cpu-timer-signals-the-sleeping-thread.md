# A CPU timer's signal went to a sleeping thread

- **Found by:** The tester of users' reports, which was a model.
- **How it showed:** All samples of `ITIMER_PROF` went to the first thread, and cut its sleeps short.
- **Cause:** The signal went to the oldest thread that did not block it.
- **Fix:** It is offered first to the thread that had a CPU last, and the seed picks among several. Each signal has its own first taker, so `SIGCHLD`
  keeps its.
- **Test:** `a_cpu_timer_signals_the_thread_that_computes` in `signal_interrupts.c`.
- **Cost:** Not measured.

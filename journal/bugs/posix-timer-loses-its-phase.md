# A periodic absolute timer lost its phase

- **Found by:** The tester of the core, which was a model.
- **How it showed:** A timer for each whole minute ticked 25 s late, if its first value lay before the cluster's start.
- **Cause:** The date was turned into cluster time, which stops at zero.
- **Fix:** Whole periods are taken out and counted as overruns, by the code that serves a step of the date.
- **Test:** `a_periodic_timer_that_began_long_ago_keeps_its_phase` in `signal_interrupts.c`.
- **Cost:** None.

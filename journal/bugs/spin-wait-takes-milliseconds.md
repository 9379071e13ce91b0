# A spin-wait took milliseconds (narrowed)

- **Found by:** The tester of the known bugs, which was a model.
- **How it showed:** Each hand-over took 3 ms, and stock OpenMP read 46 times slower than on Linux.
- **Cause:** A spinner ran, and paid, until the host's tick.
- **Fix:** It is [stopped and let off](../splits-and-spins.md#spins) from the time of the store.
- **Test:** `cpus::a_spin_ends_soon_after_the_store_that_it_waits_for`.
- **Cost:** 0.15 to 0.5 ms of real time for each hand-over.
- **Tried, and left:** A long back-off is not recognised, and the case stays open for that.

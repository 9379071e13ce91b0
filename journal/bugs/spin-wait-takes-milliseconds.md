# A spin-wait took milliseconds (narrowed)

- **Found by:** The tester of the known bugs, which was a model.
- **How it showed:** Each hand-over took 3 ms, and stock OpenMP read 46 times slower than on Linux.
- **Cause:** A spinner ran, and paid, until the host's tick.
- **Fix:** It is [stopped and let off](../splits-and-spins.md#spins) from the time of the store. A look skips to the last round of a loop that only pauses and counts in a register
  (`place/delay.rs`). With 1,000 pauses between polls, 4,000 hand-overs now read 0.10 to 0.12 s. They took 10 s at the old rate, and 0.23 s on a crowded Linux.
- **Test:** `cpus::a_spin_ends_soon_after_the_store_that_it_waits_for`, and the unit tests of `place::delay`.
- **Cost:** 0.15 to 1.5 ms of real time for each hand-over. A look leaves the pauses that it skips off the clock, which are some thousands at most.
- **Tried, and left:** A long back-off that counts in memory, is unrolled or keeps growing is not recognised, and the case stays open for that. Running any such loop to a breakpoint
  was argued: one that never ends would have to be given up by the host's timer, and a replay could then decide otherwise.

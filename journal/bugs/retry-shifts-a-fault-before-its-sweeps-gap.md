# `retry` shifted a fault before its sweep's `gap`

- **Found by:** A model that tested retries.
- **How it showed:** A sweep's least `gap` kept faults out of a driver's start. `retry` moved one there, the new programs failed in the bug's words, the old ones passed, and a true fix got `still_fails`.
- **Cause:** Shifts, bursts and aimed faults all began at `fork_at`.
- **Fix:** No drawn fault moves before `fork_at` and the least `gap` of the sweeps that could draw it.
- **Test:** `files::a_twin_that_passes_every_plan_of_its_file_is_fixed` in the simulated search, whose twin fails under any earlier fault.

# A search drew its faults into a quiet spell

- **Found by:** A model that searched a sound Compose project.
- **How it showed:** One test command asks for 300 s of quiet. Most branches missed a fault, and 3 of 10 searches of a minute exited with 1: "no drawn `kill` acted in any branch".
- **Cause:** A search aims at lines of output, and most came in the spell, where planned faults are left out. And a search that had not tested a kind of fault exited as if it had found a failure.
- **Fix:** A record lists its quiet spells, and no fault is aimed into one. A search exits with 1 only for a finding, and otherwise with 3 if it is no pass.
- **What was rejected:** To keep the 1 once a kind had missed some number of times. Any number is a guess that a sound project can reach, and the exit code would go by the host's speed. To put a fault off until the spell has ended, since its branch would then not be its plan.
- **Figures:** A small project with such a command was searched for 20 s with three seeds, on two crowded cores. 0ff946fc exited with 1 each time, 52 to 66% of its branches missed a fault, and 0 or 1 kills acted. Now it exits with 0, 20 to 26% miss one, and 20 to 27 kills act.
- **Test:** `spells.rs` in the simulated search, and `compose::templates::a_record_has_the_quiet_spells_for_a_search_to_go_by`.

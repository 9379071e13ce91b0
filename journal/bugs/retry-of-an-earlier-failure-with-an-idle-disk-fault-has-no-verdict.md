# A retry of an earlier release's failure with an idle disk fault has no verdict

- **Found by:** A tester of the clients, a model.
- **How it shows:** 9b1f49ad runs a sweep that draws a slow flush for a member that flushes nothing, and the run fails for another fault. After the upgrade, `retry` of a sound fix exits with 3: the fault "came after the verdict, or did nothing". No edit of the file helps, since the faults come from the folder, and `shrink` refuses that. The same failure recorded by this release gives `fixed`. 9b1f49ad's own `retry` says `fixed`.
- **Cause:** `Target::new` (`retry/target.rs`) sets `was_spared` by the old record's `idle_faults`, where 9b1f49ad noted no disk fault. `first_missed` then returns at `!met(fault)`, before the `spared_needs` that `hear_of_recurrence` learns from the old programs' new runs.
- **Fix:** What a fault must meet comes from a new run in which the old programs fail, and not from the record. Passes are judged by that when the rates are asked for, so the order in which runs end does not matter.
- **Test:** `retries::what_a_fault_must_meet_comes_from_new_runs_of_the_old_programs`.

# A retry of an earlier release's failure with an idle disk fault has no verdict

- **Found by:** A tester of the clients, a model.
- **How it shows:** 9b1f49ad runs a sweep that draws a slow flush for a member that flushes nothing, and the run fails for another fault. After the upgrade, `retry` of a sound fix exits with 3: the fault "came after the verdict, or did nothing". No edit of the file helps, since the faults come from the folder, and `shrink` refuses that. The same failure recorded by this release gives `fixed`. 9b1f49ad's own `retry` says `fixed`.
- **Cause:** `Target::new` (`retry/target.rs`) sets `was_spared` by the old record's `idle_faults`, where 9b1f49ad noted no disk fault. `first_missed` then returns at `!met(fault)`, before the `spared_needs` that `hear_of_recurrence` learns from the old programs' new runs.
- **Fix:** None yet, and no code was tried. `hear_of_recurrence` could set `was_spared` too.
- **Test:** `reproducers/open/retry-of-an-earlier-failure-with-an-idle-disk-fault-has-no-verdict.sh`. The bug was found with a build of 9b1f49ad. The script needs none: it takes out of a new record what that release did not note of the fault.

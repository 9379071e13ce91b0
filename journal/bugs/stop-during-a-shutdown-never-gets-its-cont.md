# A `STOP` during a shutdown never got its `CONT`

- **Found by:** The tester of [faults' ids](../fault-identity.md), a model. No release had it.
- **How it showed:** The process stayed stopped until its grace was up, and the report had no word of the dropped end.
- **Cause:** The `reboot` that ends a shutdown was taken to end the stop, though a member that is already shutting down gets no signal.
- **Fix:** A shutdown or a reboot of such a member ends no `STOP`.
- **Test:** `a_stop_that_began_during_a_shutdown_outlasts_its_reboot_and_gets_its_end`.

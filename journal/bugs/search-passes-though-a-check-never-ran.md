# A search passed with no word of a check that never ran

- **Found by:** The tester of the clients and connectors, a model.
- **How it showed:** A `finally_` lay in a folder with no driver, or an `anytime_` always hung.
- **Cause:** Nothing looked at the templates that were passed over, and a command's assertion was listed only once it had ended.
- **Fix:** A command of a template that cannot be drawn is owed, as a misplaced one is. Every command is declared when the template is chosen.
- **Test:** `a_check_with_no_driver_is_owed_and_one_that_never_ends_is_listed`.
- **Cost:** None.
- **What failed, or was rejected:** To owe each `anytime_` an end would fail sound runs, since the last command kills those that still run. So one that hangs is only listed as unreached.

# A driver's command outlived its service's restart

- **Found by:** The tester of verdicts, a model.
- **How it showed:** It kept running, and its locks, beside the new start. No Docker was run.
- **Cause:** A command's exit spares callers' commands.
- **Fix:** A restart policy kills them first, as `relaunch` does.
- **Test:** `no_callers_command_outlives_a_services_restart`.
- **Cost:** None.

# A `reboot` that a `kill` cut short passed

- **Found by:** The tester of verdicts, a model.
- **How it showed:** The member never booted again. Nor did a `relaunch` in a `shutdown` start anything.
- **Cause:** Any power-off met a reboot.
- **Fix:** Only one that a boot follows does, unless a guest or a caller asked for the stop. Such a `relaunch` is idle.
- **Test:** `a_reboot_or_a_relaunch_must_start_the_command_again`.
- **Cost:** None.

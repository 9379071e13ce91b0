# `reboot` was always killed by the shutdown that it asked for

- **Found by:** A tester of other models' fixes to guests, which was a model.
- **How it showed:** An updater that handles `TERM` and checks the command's status saw it die of that signal under 10 of 10 seeds.
- **Cause:** [The kernel's init](reboot-needs-force.md) signalled every process within the asker's own call. A real init is another process, and acts later.
- **Fix:** The signals come up to 20 ms later, as the seed draws. The command now dies under none of those seeds. The 20 ms is a guess, and was not measured on Linux.
  The shutdown still counts as begun at the request. Otherwise a verdict member whose script ends with `reboot` would pass by its exit with 0, before its second boot.
- **Test:** `shutdowns::the_command_that_asks_for_a_reboot_can_succeed`, which fails without the fix.
- **Cost:** None.

# A `shutdown` fault lost its `grace` during a program's own `poweroff`

- **Found by:** A tester of other models' fixes to guests, which was a model.
- **How it showed:** A server that ignores `TERM` ran 54 s past the fault's grace of 1 s, and the episode passed.
- **Cause:** The kernel dropped any order to shut down once a shutdown had begun. The agent knows of those that faults begin, but not of [a program's](reboot-needs-force.md), so it counted the fault as having acted.
- **Fix:** In a shutdown that a program began, a fault's order sets a second deadline, and the earlier one kills.
  To tell the agent instead was argued and not built: the news takes a latency, and a fault could come within it.
- **Test:** `shutdowns::a_faults_grace_binds_a_shutdown_that_a_program_began`, which fails without the fix.
- **Cost:** None. A longer `grace` does not extend the 90 s of the program's own shutdown.

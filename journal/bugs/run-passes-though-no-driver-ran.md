# A run passed though no driver ran

**Found by** a model that tested verdicts. A driver that always exits with 1 passed, if its service still waited for a health check when `duration` ended, or if the service kept ending and took the driver along.

**Cause.** `duration` ran whether or not a driver could, and the end of the tests asked nothing.

**Fix.** A template is a debt of [the ledger](../ledger.md): a driver must end by itself, or still run when the last command takes over, and some command other than a `first_` must end.

**Test.** `compose::ledger::a_driver_must_run_and_some_command_must_end`.

**Cost.** Not taken: to count `duration` from the first driver. The planned faults would then pass by before any load. Nor must every driver run: a run draws some, by design.

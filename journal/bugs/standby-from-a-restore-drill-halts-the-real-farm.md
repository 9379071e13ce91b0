# A standby that came back from a restore drill halted the real farm

**Found by** a model, the tester of the fixes to the store and the guards. The leader said that its untouched store had gone back. It came with [a fix](controller-that-knows-of-a-rollback-stops-only-itself.md), and was never released.

**Cause.** The note of `--data` did not say which store was served, and a trial has the farm's id and a later epoch.

**Fix.** The note names the store. For what it saw in another, a controller refuses only by itself.

**Test.** `a_standby_that_has_served_a_trial_does_not_halt_the_farm`.

**Cost and limits.** A bucket under a new name or endpoint counts as another store. A note of an earlier release counts as one of this store. An agent does not know the store's name, and has [a rule of its own](agent-from-a-trial-restore-halts-the-real-farm.md).

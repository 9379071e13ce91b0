# A stalled restore woke and dropped later work

**Found by** a model that tested the store, restores and backups. It had been run again meanwhile, and exited with 0.

**Cause.** Its last write chose a number above whatever was there by then.

**Fix.** The halt names that number, and restores that overlap share it: [A restore as one fenced operation](../fenced-restores.md).

**Test.** `a_restore_over_a_farm_that_has_moved_on_happens_once_and_whole`, which kills, pauses, fails and repeats each request. It uses new interfaces, so it was not run on 9b1f49ad. The tester's script, which failed there, now passes.

**Cost and limits.** One that stalls before it has halted the farm has not begun, and sets the farm back when it wakes.

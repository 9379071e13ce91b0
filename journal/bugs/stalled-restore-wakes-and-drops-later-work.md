# A stalled restore woke and dropped later work

**Found by** a model that tested the store, restores and backups. It had been run again meanwhile, and exited with 0.

**Cause.** Its last write chose a number above whatever was there by then.

**Fix.** The halt names that number, and restores that overlap share it: [A restore as one fenced operation](../fenced-restores.md).

**Test.** `a_restore_over_a_farm_that_has_moved_on_happens_once_and_whole`, which kills, pauses, fails and repeats each request. It uses new interfaces, so it was not run on 9b1f49ad. The tester's script, which failed there, now passes.

**Cost and limits.** One that stalled before it had halted the farm still set the farm back when it woke. It now refuses, if it has made no progress for a minute and the farm has changed since it began.
A minute from its start would have been simpler, but checking a large backup takes longer than that. A shorter stall is not noticed. The test is `a_restore_that_stalls_for_a_minute_before_its_halt_gives_up_nothing_that_was_confirmed_meanwhile`.

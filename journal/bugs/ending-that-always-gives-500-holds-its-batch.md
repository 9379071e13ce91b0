# An ending that always gave 500 held its batch

**Found by** a model that tested the store, restores and backups. Its leader and its agent had died just after it was stored, and `collect` waited in silence.

**Cause.** The read waited with no bound.

**Fix.** An attempt's ending is done without once it has failed over 5 s while the store works, and the episode runs again. A caller's cluster cannot, and still waits.

**Test.** `an_attempt_and_a_restore_do_without_an_object_that_keeps_giving_500_while_the_store_works`. It uses new interfaces, so it was not run on 9b1f49ad. The tester's script, which failed there, now passes.

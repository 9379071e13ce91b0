# An entry of the log that always gave 500 stopped the farm

**Found by** a model that tested the store, restores and backups. `restore --as-it-is` exited with 3.

**Cause.** It waited as controllers do.

**Fix.** For a restore, an object that keeps giving 500 or breaking off while the store works is damaged. Controllers still give nothing up by themselves.

**Test.** `an_attempt_and_a_restore_do_without_an_object_that_keeps_giving_500_while_the_store_works`. It uses new interfaces, so it was not run on 9b1f49ad. The tester's script, which failed there, now passes.

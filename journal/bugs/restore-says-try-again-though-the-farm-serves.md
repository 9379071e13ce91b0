# A restore said to try again though the farm served

**Found by** a model that tested the store, restores and backups. S3 applied its last write and answered 500. The second try dropped what had been confirmed since.

**Cause.** The library repeated the write, and its 412 was taken for another writer's.

**Fix.** A snapshot whose name is taken is read back, and a restore asks the log whose epoch it has, for up to two minutes. After that it says that it may have ended, and how to tell.

**Test.** `a_restore_over_a_farm_that_has_moved_on_happens_once_and_whole`, which kills, pauses, fails and repeats each request. It uses new interfaces, so it was not run on 9b1f49ad. The tester's script, which failed there, now passes.

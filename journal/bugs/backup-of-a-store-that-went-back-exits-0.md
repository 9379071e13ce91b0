# A backup of a store that had gone back exited with 0

**Found by** a model that tested the store, restores and backups. It lacked a confirmed batch.

**Cause.** It heeded only a restore's halt.

**Fix.** It is still made, since one is wanted before `--as-it-is`, but gives the halt's reason and exits with 3.

**Test.** `a_controller_that_knows_of_its_last_commit_halts_the_others_and_a_backup_says_so`. On 9b1f49ad that fails at an earlier step.

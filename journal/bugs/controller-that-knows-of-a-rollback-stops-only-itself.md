# A controller that knew of a rollback stopped only itself

**Found by** a model that tested the store, restores and backups. The other went on leading, denied a confirmed batch and took new ones.

**Cause.** An agent's doubt was committed as a halt, and a controller's was told to nobody.

**Fix.** It leaves the position that it has seen beside the log, and no controller serves a state that lacks it. It never does so to another farm's store. A halt in the log came first, and [spoilt the right store](halt-spoils-the-right-store-as-it-is-copied-back.md).

**Test.** `a_controller_that_knows_of_its_last_commit_halts_the_others_and_a_backup_says_so`. It fails on 9b1f49ad.

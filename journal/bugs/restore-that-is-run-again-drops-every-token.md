# A restore that was run again dropped every token

**Found by** a model that tested the store, restores and backups. None had been revoked.

**Cause.** A token that the store's state lacked counted as revoked, and the first run had left an empty state.

**Fix.** A revocation is a record, which every epoch carries.

**Test.** `a_restore_over_a_farm_that_has_moved_on_happens_once_and_whole`, which kills, pauses, fails and repeats each request. It uses new interfaces, so it was not run on 9b1f49ad. The tester's script, which failed there, now passes.

**Cost and limits.** 9b1f49ad left no such records, so a token that it made still counts as revoked if a later state lacks it.

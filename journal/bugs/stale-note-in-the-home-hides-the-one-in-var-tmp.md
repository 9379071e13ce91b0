# A stale note in the home hid the one in `/var/tmp`

**Found by** a model that tested the store, restores and backups. The disk with the farm and the home went back, and `up` served it.

**Cause.** Only the first copy that was found was read.

**Fix.** A store is checked against every copy, under both of a folder's names, and every copy that exists is kept up to date.

**Test.** `every_copy_of_a_note_counts`. It fails on 9b1f49ad.

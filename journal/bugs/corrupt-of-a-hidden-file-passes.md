# A `corrupt` passed that hit a file beneath a mount

**Found by** a model that tested the clients and connectors. Between a `kill` and a `restart`, the fault flipped a bit of the image's copy, which no program sees.

**Cause.** A member that is off got back only the mounts of its own volumes.

**Fix.** It also gets its copy of each shared volume, and an empty `tmpfs` for each of those, all read-only since it can hold no lease. So the fault finds nothing on the disk, and is owed.

**Test.** `compose::ledger::a_member_that_is_off_shows_its_shared_volume_and_a_wipe_that_spares_that_is_owed`.

**Cost.** A `cp` into such a path of a member that is off should now fail, where it wrote a hidden file. That was not run.

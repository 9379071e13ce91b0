# `cp` and `results` of a shared volume gave the image's old files

**Found by** a model that tested the clients and connectors. Flushed data of a member that was off seemed lost.

**Cause and fix.** As for [a `corrupt` there](corrupt-of-a-hidden-file-passes.md).

**Test.** `compose::ledger::a_member_that_is_off_shows_its_shared_volume_and_a_wipe_that_spares_that_is_owed`.

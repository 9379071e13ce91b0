# A `wipe` that spared a shared volume passed

**Found by** a model that tested the clients and connectors. A lone database kept its row, since a backup service mounted its volume.

**Cause.** The kernel told the ledger only of unflushed writes there, and a `wipe` flushes first.

**Fix.** A `wipe` is owed if its member's programs have ever changed a shared volume. To empty the volume would take the other services' data too.

**Test.** `compose::ledger::a_member_that_is_off_shows_its_shared_volume_and_a_wipe_that_spares_that_is_owed`.

**Cost.** A service that shares only its logs needed `optional = true` on a `wipe`, until [the rule was narrowed](wipe-of-a-service-that-shares-its-log-is-owed.md).

# A shared volume hid a missing `fsync`

**Found by** a model that tested verdicts. Once a second service mounted a volume, power losses and disk faults passed it by.

**Cause.** A shared volume has no unflushed state and no disk, and nothing told the verdict.

**Fix.** The kernel keeps which files there it has written and not flushed, for as long as a disk would take to write them back, and tells of requests there. A power loss or a disk key that would have met those is owed, even if it also acted on the member's own disk.

**Test.** `compose::ledger::a_fault_that_spares_a_shared_volume_is_owed`.

**Cost.** The faults still do not act there, so such a service cannot be tested for durability until it has the volume alone. To lose writes, every copy would have to take back what other members have read. Logs on a shared volume make a drawn `kill` untried. A change of only a size or a mode is not tracked.

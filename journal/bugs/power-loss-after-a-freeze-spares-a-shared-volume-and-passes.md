# A power loss after a freeze spared a shared volume, and passed

**Found by** the tester of the fixes to Compose, a model.

**How it showed.** After a freeze of a minute, unflushed writes to a shared volume counted as durable.

**Cause.** They aged by the cluster's clock, though a frozen member writes nothing back.

**Fix.** They age by the disk's clock.

**Test.** `a_truncation_is_unflushed_too_and_nothing_ages_in_a_freeze`.

**Cost.** None.

**What failed, or was rejected.** Nothing.

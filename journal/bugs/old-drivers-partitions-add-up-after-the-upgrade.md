# A stored driver's partitions added up after the upgrade

**Found by** a model that read the journal. In format 2 each partition ended the one before it. The upgrade kept that for planned ones, and not for those that a driver asks for.

**Cause.** An upgraded episode did not say what it had been.

**Fix.** It does now, and its fault lines are read as they were then.

**Test.** `ledger::a_driver_of_format_2_still_ends_each_partition_with_the_next`.

**Cost.** One that a release with format 3 has stored anew has lost that mark.

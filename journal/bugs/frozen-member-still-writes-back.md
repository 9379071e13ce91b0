# A frozen member's disk still wrote back

**Found by** a model that tested the network. A write that was 0.1 s old at the freeze survived a power loss a minute later, which hides a
missing `fsync`.

**Cause.** Changes aged by cluster time.

**Fix.** They age by a clock of the disk's own, which stands still during a freeze. No flush ends before the thaw.

**Test.** `time_that_a_member_is_frozen_makes_nothing_safe`.

**Cost.** None that is known. Speed was not measured.

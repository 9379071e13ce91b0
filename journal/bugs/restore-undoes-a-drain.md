# A restore undid a drain

**Found by** a model that tested the operator's tools. Episodes ran on the sick host again.

**Cause.** Hosts' records came from the backup.

**Fix.** They stay as the store had them.

**Test.** `a_restore_keeps_a_drain_and_the_cluster_that_it_moved`. It fails on 9b1f49ad.

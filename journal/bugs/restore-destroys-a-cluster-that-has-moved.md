# A restore destroyed a cluster that had moved

**Found by** a model that tested the operator's tools. Its old host lacked it, and its new one was told to remove it.

**Cause.** The backup's placement came back.

**Fix.** A caller's cluster that both states have keeps its later record.

**Test.** `a_restore_keeps_a_drain_and_the_cluster_that_it_moved`. It fails on 9b1f49ad.

**Cost and limits.** If the store is lost too, nothing knows of the move.

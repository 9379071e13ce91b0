# A host that was short of disk could not be drained

**Found by** a tester of the operator's tools, a model.

**How it showed.** Its paused clusters failed at the deadline, and the reason blamed the new host.

**Cause.** The snapshot was written to that very disk.

**Fix.** If the disk does not take it, it is kept in memory, short of the memory's own reserve.

**Test.** `move_hindrances::a_snapshot_leaves_a_small_disk_its_reserve_and_its_cluster_finds_another_host`. A read-only disk was not tried.

**Cost.** Such a cluster is saved twice.

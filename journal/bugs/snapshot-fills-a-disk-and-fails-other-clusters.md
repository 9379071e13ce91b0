# A snapshot filled a disk, and failed other clusters

**Found by** a tester of the farm, a model.

**How it showed.** A `save`, or a move to a small disk, ended the running clusters beside it.

**Cause.** It was written until the disk was full.

**Fix.** Each write of a snapshot first checks that it leaves 64 MiB, or a quarter of a small disk.

**Test.** `move_hindrances::a_snapshot_leaves_a_small_disk_its_reserve_and_its_cluster_finds_another_host`.

**Cost.** A snapshot that only just fitted is refused. Its threads now write in turn, and each write asks for the free room. Not measured.

**What failed, or was rejected.** Checking a part's memory beforehand would refuse most snapshots that fit, since they are far smaller.

# A core that did not fit destroyed its cluster

**Found by** a tester of the operator's tools, a model.

**How it showed.** `core` of a process of 150 MB, on a disk with 100 MB free, ended the paused cluster.

**Cause.** The error of a caller's scratch file went to the part, as if it were the cluster's own output. So did that of making the file for `cp`.

**Fix.** It goes to that caller alone. Both also leave [the reserve](snapshot-fills-a-disk-and-fails-other-clusters.md).

**Test.** `small_disks::a_core_or_a_copy_that_does_not_fit_fails_only_its_caller`.

# A move tried the same failing host until the deadline

**Found by** a tester of the farm, a model.

**How it showed.** One host's disk was too small for the snapshot, and an idle third was never tried.

**Cause.** Only a refusal as bad input was remembered.

**Fix.** A host on which a try has failed comes after the others, and the pause between tries is at most a tenth of the time that is left. That also serves a cluster that needs more memory than it was measured to, as by frozen files. `start FILE` tries other hosts too.

**Test.** `a_host_on_which_a_move_has_failed_or_stalled_comes_after_the_others`, and `move_hindrances::a_snapshot_leaves_a_small_disk_its_reserve_and_its_cluster_finds_another_host`.

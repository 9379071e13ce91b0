# A tmpfs outlasted a restart of its service

**Found by** a model that tested Compose files, images and volumes. A service that would lose its state under Docker passed.

**Cause.** Mounts were made once a boot. `/run` had the reverse mistake, and lost pid files that Docker keeps.

**Fix.** See [mounts as Docker makes them](../compose-mounts.md).

**Test.** `each_start_has_new_memory_mounts_and_the_old_run_folder`. The finder's script now exits 2 for another reason: its run has only the default `duration` and checks nothing, which has become `incomplete`. With a `duration` it passes. No sound rule lets it pass as it is: its one service is still asleep at the end, as a test that fails later would be.

**Cost.** A service's `/run` now meets disk faults, and `read_only` covers it, as in Docker.

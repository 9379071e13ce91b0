# A mount at `/run` hid `$ANTITHESIS_STOP_FAULTS`

**Found by** a model that tested Compose files, images and volumes. No fault was undone, and a correct system failed.

**Cause.** Lockstep's folders were made in `/run`, and then covered.

**Fix.** In a service they are mounts, which are made again in whatever is mounted at `/run`.

**Test.** `a_mount_at_run_leaves_locksteps_own_folders_in_sight`.

**Cost.** None known.

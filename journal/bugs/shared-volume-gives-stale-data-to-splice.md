# A shared volume gave stale data to `splice`

**Found by** a model that tested Compose files, images and volumes. `fgetxattr` and `FIONREAD` missed a write too.

**Cause.** Each call had to remember to take the lease.

**Fix.** A descriptor gives its file only through [a guard](../shared-volume-guard.md). `mmap`, `flistxattr`, `/proc/PID/fd` and the checks of `fchmod` and `fchown` had the same mistake.

**Test.** `drawn_calls_on_an_open_file_see_all_that_came_before`.

**Cost.** Those calls now wait for the lease.

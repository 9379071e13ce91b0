# A zombie kept its mounts busy

**Found by** a model that was mending what outlives its owner, and read the code. `umount` gave `EBUSY` until the process was reaped, and an
overlay was flushed only then.

**Cause.** An ended thread kept its root and its working folder.

**Fix.** It lets go of them with its files.

**Test.** `a_zombie_keeps_no_mount_busy` in `mount_lifetimes.c`.

**Cost.** None that is known. Speed was not measured.

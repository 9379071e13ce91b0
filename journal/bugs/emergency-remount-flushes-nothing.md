# `u` in `/proc/sysrq-trigger` flushed nothing

**Found by** a tester, a model, as a lead.

**How it showed.** A member that fenced itself with `u` and `b` lost data that Linux writes as it remounts.

**Cause.** The key was ignored, with a notice.

**Fix.** It makes the disk read-only and flushes it.

**Test.** `damage::an_emergency_remount_flushes_the_disk_and_closes_it`. It was not compared with a run of Linux.

**Cost.** None.

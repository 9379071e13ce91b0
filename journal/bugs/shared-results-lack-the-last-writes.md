# Results from a shared volume lacked another member's last writes

- **Found by:** The model that wrote [shared volumes](../shared-volumes.md), by reading.
- **Cause:** The lease's holder sent its changes after 50 ms, and results are collected from a member that is off, which cannot ask for the lease.
- **Fix:** Where another member's `results` overlap its mount of the volume, changes are sent at once. That costs a stop for each such change, and other volumes nothing.
- **Passed over:** One more stop before the verdict, at which holders send. It would serve `cp` too, but the end of a run would no longer be the stop that decides it.
- **Test:** `results_have_what_another_member_wrote_just_before_the_end`.

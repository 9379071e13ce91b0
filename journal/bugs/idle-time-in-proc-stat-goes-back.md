# The idle time in `/proc/stat` goes back

- **Found by:** The tester of [the fix for busy time](busy-time-in-proc-stat-goes-back-when-a-process-ends.md), a model. It is older than that fix.
- **How it showed:** While both of a member's CPUs were busy, `idle` went from 1 to 0. A monitor that subtracts unsigned readings underflows.
- **Cause:** The uptime and the busy time are each rounded to ticks, and then subtracted.
- **Fix:** Busy and idle time are each rounded from nanoseconds, and the idle time is never less than was last shown in that boot. It costs nothing.
- **Test:** `cpus::the_machines_idle_time_never_goes_back`, which failed 10 runs of 10 without the fix. The tester's script passed 8 runs of 8 with the rounding alone.

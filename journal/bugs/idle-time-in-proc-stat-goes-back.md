# The idle time in `/proc/stat` goes back

- **Found by:** The tester of [the fix for busy time](busy-time-in-proc-stat-goes-back-when-a-process-ends.md), a model. It is older than that fix.
- **How it showed:** While both of a member's CPUs were busy, `idle` went from 1 to 0. A monitor that subtracts unsigned readings underflows.
- **Cause:** The uptime and the busy time are each rounded to ticks, and then subtracted.
- **Fix:** **Open.** It was found too late for an attempt. Busy and idle time should each be rounded from nanoseconds.
- **Test:** Its script, in `reproducers/open`.

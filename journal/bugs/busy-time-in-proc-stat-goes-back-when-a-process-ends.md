# The busy time in `/proc/stat` went back when a process ended

- **Found by:** A tester, which was a model.
- **How it showed:** `user` fell from 50 ticks to 0 when an orphan ended, and at a `crash` or a `relaunch`. A monitor that subtracts two readings got a negative load.
- **Cause:** It was the sum over living processes and the children that they had waited for.
- **Fix:** It is the scheduler's own count since the boot, which the root cgroup had already.
- **Test:** `cpus::the_machines_busy_time_outlasts_its_processes_and_not_its_boot`, which fails without the fix.
- **Cost:** None.

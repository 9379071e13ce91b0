# Some of psutil's functions raised in a member

- **Found by:** The tester of the core, which was a model. Calling the rest of psutil 5.9.4's readers found the others.
- **How it showed:** `net_if_stats()`, `num_ctx_switches()` and `sensors_battery()` raised. So did `cwd`, `nice`, `ionice`, `rlimit`, `threads`, `memory_maps` and `memory_full_info` for process 1, which every walk over all processes meets.
- **Cause:** `SIOCETHTOOL` gave `ENOTTY`. `status` had no counts of switches, and `/sys/class` no `power_supply`. Process 1 had few files, and three calls did not know it.
- **Fix:** The ioctl gives `EOPNOTSUPP` or `ENODEV`, and is still reported as unsupported. The lines and folders are there, as is `softirq` in `/proc/stat`. Process 1 has `cwd`, `task` and empty maps, and its priorities and limits can be read. The `sched_get` calls no longer take process 1 of a PID namespace for the kernel.
- **Test:** `ioctls` in `net_interfaces.c`, and `a_monitor_finds_what_it_reads` in `process_inspect.c`.
- **Cost:** None.
- **Not found:** Java Flight Recorder was said to give no `ThreadCPULoad` events. It gave them, both at a period of 200 ms and with its default settings, whose period is 10 s.

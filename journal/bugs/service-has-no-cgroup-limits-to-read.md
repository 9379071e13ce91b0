# A service cannot read its limits from its cgroup

**Found by** the tester of the clients and connectors, a model, as a lead.

**How it showed.** A Compose service has no `/sys/fs/cgroup/memory.max` or `cpu.max`, so only `/proc/meminfo` and the count of CPUs show its limits.

**Cause.** A service runs in its machine's root group, which has no such files on Linux either. A container's root is a group further down.

**Fix.** None: it is open. Showing only the limits in the root was rejected, since runtimes that find them go on to read the usage beside them. A real group and cgroup namespace for each service was not tried.

**Test.** `reproducers/open/service-has-no-cgroup-limits-to-read.sh`.

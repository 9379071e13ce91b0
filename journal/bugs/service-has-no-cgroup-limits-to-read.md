# A service could not read its limits from its cgroup

**Found by** the tester of the clients and connectors, a model, as a lead.

**How it showed.** A Compose service had no `/sys/fs/cgroup/memory.max` or `cpu.max`.

**Cause.** A service runs in its machine's root group, which has no such files on Linux either. A container's root is a group further down.

**Fix.** A container's root group has all of a group's files. Its limits are the member's `memory` and `cpus`, and its use, peaks and events are counted. A write to a limit gives `EPERM`, as Linux's `cgroup_file_write` does at the top of a delegated namespace.
A service with no limits shows the member's defaults, which do bind it, where Docker shows `max`.

**Test.** `compose::services::a_service_reads_its_limits_and_its_use_from_its_cgroup`.

**Cost.** `memory.peak` is measured at each `exec` and exit. 2,000 runs of `true` beside 30 idle processes took 3.9 to 4.4 s of real time in a service, and 3.0 to 3.3 s in a plain member. That is three alternate runs of a debug build on a crowded machine.

**What failed, or was rejected.** A real group below the root, on paper. Each limit would be enforced twice, and a quota of all the CPUs could throttle a service by rounding. Showing only the limits was rejected too, since runtimes that find them go on to read the use beside them.

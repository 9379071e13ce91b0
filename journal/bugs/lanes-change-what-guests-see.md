# A host's idle cores changed how long work read, and how often races showed

- **Found by:** The models that built [lanes](../lanes-in-step.md#costs). etcd was busy for half as long in them, and [Java's race](java-race-shows-less-often.md#races-in-lanes) showed in 37 runs of 70 and not 63.
- **Cause:** Charges and the budgets for splits are measured on the host. A member with a core of its own keeps its caches, and shares its hardware with whatever runs beside it. So a verdict could depend on which cores were idle.
- **Fix:** [Only free computing has lanes](../lanes-for-free-computing.md), where the digest is the same in any. Strides served only charged lanes, and are deleted.
- **Test:** `lanes::members_that_are_charged_keep_to_one_core_however_many_are_idle`. `benches/idle_cores.py` compares a job's length and two races on one core and on many.
- **Cost:** That entry has it. There is none on a full host.

# A newcomer is killed for memory in the server's place

- **Found by:** The tester of the core, which was a model.
- **How it shows:** A member has 256 MiB, and its command is a server of 170 MiB. A job then takes 200 MiB at once. Linux kills the server when the job has about 80 MiB, so the episode should fail. Here the job is killed, the server lives, and the episode passes. With Python's `b"x" * (200 << 20)` it did so in 6 of 6 charged runs and 3 of 3 free ones. A cgroup's `memory.max` does the same for a `read`, and did for a `memset` with two CPUs. Linux 6.1 in QEMU killed the server in all 13 cases under `memory.max`.
- **Cause:** `kill_largest` (crates/guest/kernel/src/process/oom.rs) and `Cgroup::look` (cgroup/memory.rs) choose by the sizes at their late look. Linux chooses when the cap is reached, at which the newcomer has only what the others had left.
- **Fix:** By [one rule for memory](../charging-memory.md), what a process took past the limit is left out of its size.
- **Test:** `memory_kills::a_groups_victims_are_those_of_a_model_that_charges_page_by_page` and `so_are_a_members`, whose programs Linux judges too.

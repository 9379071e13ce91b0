# A tmpfs file counts against the group that began it

- **Found by:** The tester of the core, which was a model.
- **How it shows:** A service with a `memory.max` of 30M writes one line to a log in `/dev/shm` and idles. A process outside its group appends 60 MiB, and the idle service is killed. The other way round, a writer with a limit of 30M appends 60 MiB to a file that another group began, lives, and has a `memory.current` of 0. On Linux 6.1 in QEMU the idle one lives, and the limited writer is killed.
- **Cause:** `FileCharge` (crates/guest/kernel/src/cgroup/memory.rs) has one group for each file, where Linux has one for each page.
- **Fix:** By [one rule for memory](../charging-memory.md), each range of pages has an owner.
- **Test:** `memory_kills::a_groups_victims_are_those_of_a_model_that_charges_page_by_page` and `so_are_a_members`, whose programs Linux judges too.

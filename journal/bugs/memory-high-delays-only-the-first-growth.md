# `memory.high` delayed only a process's first growth

- **Found by:** The tester of the last changes to cgroups, which was a model. It was in no release.
- **How it showed:** Under a `memory.high` of 64M, a program took and freed 72 MiB eight times, and only the first round was delayed.
- **Cause:** Only a look at an entry to the kernel updated `excess_bytes`. The [look at the end of a call](cgroup-blames-the-next-caller-for-a-calls-pages.md) saw `munmap`'s fall first, so the next entry did not measure, and the old excess stayed.
- **Fix:** Every look that measures lowers `excess_bytes` to what it finds.
- **Test:** `containers::a_groups_limits_on_memory_meet_all_growth`, whose first case failed 5 runs of 5 without the fix.
- **Cost:** None.

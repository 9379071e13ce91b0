# What a victim wrote within the cap was excused as overshoot

- **Found by:** The tester of [that fix](late-kill-for-memory-takes-a-second-process.md), a model. It was in no release.
- **How it showed:** In a member of 128 MiB a worker filled 90 MiB of a pool, and its parent later took 64 MiB. The worker was killed, and the parent lived on at 154 MiB. Linux kills both.
- **Cause:** All that the survivors were past the limit was excused, whoever had grown.
- **Fix:** For a member, no more is excused than its shared memory has gained since the agent last found it within its cap. For a cgroup, only if the victim is the process at whose entry to the kernel the limit was judged.
- **Test:** `memory::but_what_it_wrote_within_the_cap_still_counts`, and a case in `cgroup_memory.c`, which Linux judges. Both fail without the fix.
- **Cost:** None. It went wrong if another process of a cgroup [entered the kernel first](cgroup-blames-the-next-caller-for-a-calls-pages.md).
- **Since:** Nothing is excused any more. Shared memory is [charged before it is given](../charging-memory.md).

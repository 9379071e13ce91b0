# A killed `fallocate` left its cgroup over the limit

- **Found by:** The tester of the core, which was a model.
- **How it shows:** In a group with a `memory.max` of 30M, `fallocate -l 60M /dev/shm/x` (as PostgreSQL does for dynamic shared memory) is killed. `memory.current` stays at 60 MiB, and `true` is killed in that group from then on. On Linux 6.1 in QEMU the caller is killed too, but `memory.current` is 0 afterwards.
- **Cause:** A `fallocate` in a tmpfs charged all its pages at once, and the limit was judged only after the call. Linux stops at the limit and gives back what that call had taken.
- **Fix:** The limit is judged inside the call, before the file's size changes. Kills stop with the caller's, and the call then gives back the pages that it had added.
- **Test:** `a_killed_fallocate_gives_back_what_it_took` in `passing_limits.c`, which fails without the fix.
- **Cost:** One more look at the limit in such a call. `FALLOC_FL_ZERO_RANGE`, which Linux's tmpfs lacks, still keeps its pages.

# A program that grew its kernel's tables failed the cluster

- **Found by:** A model that mended the other ways around the memory cap, as a known gap.
- **How it showed:** A member of 32 MiB added 4,000 descriptors to one epoll set after another. It was lost four times at about 900 MB, and the episode was
  `cluster-failed`. Linux refuses such a program, or kills it.
- **Cause:** Only buffers and conntrack's entries counted. The rest of the kernel's heap met only the agent's guard of the host.
- **Fix:** The allocator counts what it has given out. What passes 384 MiB, the inodes that the caps allow and the buffers counts against `memory`, whatever
  holds it. The agent orders the kill as for any other memory, so a replay has it too.
- **Test:** `memory::a_program_that_grows_the_kernels_tables_without_bound_is_killed`.
- **Cost:** One addition on the allocator's slow paths. Not measured. The kill comes later than on Linux, and takes the largest process, which need not be
  the one that holds the tables.
- **Not taken:** Counting the whole heap would kill members for inodes and caches that Linux would drop. A limit for each table would miss the next one.

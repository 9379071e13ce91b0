# One `mlock` took any amount of the host's memory

- **Found by:** A model that followed a tester's lead.
- **How it showed:** In a member of 64 MiB, a process that locked 3 GiB was killed "while using 3072 MiB". So was one that used `MADV_POPULATE_WRITE`.
- **Cause:** Nothing is measured during a call, and only `mlockall` and `mmap` stopped at twice the member's memory.
- **Fix:** All four go through one `Populator`, which has that bound. One large `read` can still take its 2 GiB, which the agent allows for three seconds.
- **Test:** `memory::one_call_takes_at_most_twice_the_members_memory_to_bring_pages_in`, which fails without the fix.
- **Cost:** None. At first it also [cut files short](populate-of-a-large-file-stops-short-and-says-done.md).

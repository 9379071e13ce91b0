# A control group killed for pages that were only read

- **Found by:** The tester of the known bugs, which was a model.
- **How it showed:** Two processes that never held over 71 MiB together met a limit of 100 MiB.
- **Cause:** `mincore` shows the page of zeroes as resident, and only a process's peak size bounded that.
- **Fix:** In [the one count](branches-escape-memory-cap.md) such a page is never one process's alone, so it gets no name.
- **Test:** `only_copies_add_to_what_relatives_share` in `cgroup_memory.c`.
- **Cost:** None measured.

# A control group counted a split shared mapping twice

- **Found by:** The tester of plain use by the manual, which was a model.
- **How it showed:** 60 MiB met a limit of 100 MiB once a worker had protected one page of it.
- **Cause:** Two regions were the same only if they began at the same offset.
- **Fix:** [The one count](branches-escape-memory-cap.md) measures the shared memory itself, and not its mappings.
- **Test:** `only_copies_add_to_what_relatives_share` in `cgroup_memory.c`.
- **Cost:** None measured.

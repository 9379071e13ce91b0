# A control group missed pages that were copied after a fork

- **Found by:** The tester of the known bugs, which was a model.
- **How it showed:** Four processes held 280 MiB under a limit of 100 MiB.
- **Cause:** What a child had at birth was taken as shared for ever.
- **Fix:** [The one count](branches-escape-memory-cap.md) gives a copy a new name.
- **Test:** `only_copies_add_to_what_relatives_share` in `cgroup_memory.c`.
- **Cost:** None measured.

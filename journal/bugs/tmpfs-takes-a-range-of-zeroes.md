# A tmpfs takes `FALLOC_FL_ZERO_RANGE`

- **Found by:** A tester of the rule for memory, a model.
- **How it showed:** The call worked on a file in memory, where Linux gives `EOPNOTSUPP`. So a program's fallback was never run.
- **Cause:** All regular files shared ext4's modes of `fallocate`.
- **Fix:** Files in memory refuse it.
- **Test:** `cgroup_refusals.c`, which Linux judges too.

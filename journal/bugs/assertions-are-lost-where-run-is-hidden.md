# Assertions were lost in another root, or under a mount over `/run`

- **Found by:** The tester of clients, which was a model.
- **How it showed:** The Python SDK's false `always` passed with no notice after `chroot`, after `mount -t tmpfs tmpfs /run`, and under `env -i ld.so`.
- **Cause:** The library's link and the file of assertions both led through `/run/lockstep` in the member's own root. An SDK that finds neither does nothing.
- **Fix:** When a lookup of exactly one of those two paths finds nothing, the kernel serves it from outside the tree. A dynamic linker that is run by
  itself counts as able to load libraries.
- **Test:** `assertions::assertions_count_in_any_root_and_whatever_is_mounted_over_run`.
- **Cost:** Two comparisons for each `open` and each failed lookup. Not measured. A program sees those paths where its folders list nothing. A program that
  cannot load libraries still needs the variable in its container: without it the SDK makes no call at all, so there is nothing to see.
- **Not taken:** A notice and `incomplete` for each such lookup would have made every pod with an SDK useless.

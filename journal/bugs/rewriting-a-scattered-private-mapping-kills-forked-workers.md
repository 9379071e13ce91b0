# Rewriting the file under a scattered private mapping got forked workers killed for memory

- **Found by:** The model that mended [saving such a mapping](saving-a-scattered-private-mapping-kills-forked-workers.md), whose entry has the options.
- **How it showed:** Forked processes shared pages of a private mapping of a read-only descriptor, and the file changed in over 8,000 gaps between them. Each then got its own copies.
- **Cause:** Only files that were opened for writing moved to the top layer before a process forked, so as not to copy large data that nobody writes.
- **Fix:** The others move too if their own copies lie in 64 runs or more, up to the size of the member's `memory`. The process must still have 4,000 runs in all.
- **Test:** `memory::so_does_rewriting_the_file_under_one_that_was_opened_read_only`.
- **Cost:** Such a file is copied into the store once, even if it is never written. Not timed.
- **Mended later:** [A larger one, and a fork of the cluster](rewriting-a-scattered-mapping-in-a-branch-kills-workers.md).

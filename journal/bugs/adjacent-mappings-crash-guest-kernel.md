# Two adjacent mappings of one file panicked the guest kernel

- **Found by:** The tester of what a guest stores and computes, which was a model.
- **How it showed:** Every attempt ended as `cluster-failed`.
- **Cause:** Neighbours were merged though they came from different openings. The merge dropped one opening while the regions were borrowed, and closing it looked at them again. It also ended that opening's locks early.
- **Fix:** Regions of different openings never merge, as on Linux.
- **Test:** `neighbours_keep_their_own_openings_of_a_file` in `memory_files.c`. The random calls of `hostile.rs` now map one file too.
- **Cost:** Such neighbours count as two mappings.

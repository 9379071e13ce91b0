# A missing program went unnoticed once its folder had been listed

- **Found by:** A tester, a model.
- **How it showed:** A Python program in `/usr/bin`, or 64 misses in one folder, hid all that the folder lacked. A test that skips passed, and one that calls the program failed, with no notice.
- **Cause:** The guest kernel answered from a complete listing, and told the agent nothing. Misses past 1 MiB were dropped in silence too.
- **Fix:** Each distinct miss is reported, and a report says if there were too many. See [the rule](../void-runs.md).
- **Test:** `a_miss_counts_though_its_folder_was_listed_or_has_had_many_others` and `a_file_that_a_run_has_removed_is_no_miss`.

# Results that could not be replaced were half deleted

- **Found by:** The second tester of clients, which was a model, as a lead. So was a full `--out` disk.
- **How it showed:** With a write-protected folder among the earlier results, or a folder of results that was a full mount of its own, the earlier run
  lost files and the new one was discarded.
- **Cause:** Removal began before it was known that the move could be finished.
- **Fix:** Every folder that will change is checked first, and results for another mount are copied there first. If either fails, they go to `.again`.
  Drafts of killed commands are swept before `--out` is tried.
- **Test:** `result_moves::write_protected_results_stay_whole_and_the_new_ones_go_beside_them` and
  `result_moves::a_full_disk_costs_no_earlier_results`.
- **Cost:** A mount needs room for both runs for a moment.
- **Tried, and left:** A full `--out` itself was right already: the command exits with 3, and the earlier results stay whole. A mount deeper inside a
  folder of results is still filled file by file.

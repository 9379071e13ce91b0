# An interrupted `collect` mixed two runs' results

- **Found by:** The tester of clients, which was a model.
- **How it showed:** A later run's finished folder held files of a download that had been cut short.
- **Cause:** A folder counted as Lockstep's only once it had `record.json`, which came last.
- **Fix:** Results are written to a hidden draft beside the folder, and `record.json` lists what the run wrote. Only listed names are removed, and
  only once the draft is whole. The record moves in first and the report last. Later commands remove the drafts of killed ones, which they know by a
  free lock.
- **Test:** `result_folders::the_draft_of_a_command_that_was_killed_is_never_taken_for_results` and
  `result_folders::what_the_farm_has_lost_is_told_and_costs_no_copy`, which shows that a failed download leaves no file. The reproducer waited for
  half a download to appear in the folder itself, which no longer happens, so these replaced it. The second tester of clients, a model, checked them and
  found that neither interrupts anything. `result_moves::nothing_of_an_interrupted_download_or_move_is_left_in_the_next_runs_results` follows its
  script: SIGTERM and SIGKILL during a real download, and SIGKILL during a real move. It also confirmed the replacement for
  [slow-reader-cuts-exec-and-logs](slow-reader-cuts-exec-and-logs.md).
- **Cost:** `record.json` gains `files`. Old and new results are on the disk together for a moment. Time was not measured.

# `collect` exited with 0 though an upload was lost

- **Found by:** The tester of clients, which was a model.
- **How it showed:** The folder was called replayable, and did not replay.
- **Cause:** The loss was only a note.
- **Fix:** It counts as damage: the output is saved, the report says why it cannot be replayed, JUnit gets an error, and the command exits with 3. A
  lost warp log is told likewise, and no longer costs the output.
- **Test:** `result_folders::what_the_farm_has_lost_is_told_and_costs_no_copy`.
- **Cost:** None.

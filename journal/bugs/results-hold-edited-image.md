# An image that was edited in mid-run was saved as edited

- **Found by:** The tester of trunks, which was a model.
- **How it showed:** The results were called replayable, and the replay differed.
- **Cause:** A temporary farm read a root folder in place, and it was packed afterwards.
- **Fix:** It is packed first, as for any farm. Only a folder that cannot be read whole is used in place, and its report says that it cannot be
  replayed.
- **Test:** `result_folders::a_root_folder_that_is_edited_during_the_run_is_saved_as_it_ran`.
- **Cost:** A root folder is packed and unpacked before its first run, and again after an edit. Not measured.
- **Tried, and left:** Comparing times after the run was argued: it needs a walk of the tree for each verdict.

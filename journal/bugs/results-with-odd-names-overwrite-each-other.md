# Results whose names are not UTF-8 overwrote each other

- **Found by:** The tester of bad input and limits, which was a model.
- **How it showed:** Two Latin-1 names became one file, with no notice.
- **Cause:** The guest's kernel sent paths as lossy text.
- **Fix:** Paths travel as bytes. Links, which were dropped silently, get a notice.
- **Test:** `result_folders::results_keep_any_name_and_a_notice_says_what_is_left_out`.
- **Cost:** A message between a guest and its agent changes type.

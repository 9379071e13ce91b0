# A long path in the results turned a pass into `cluster-failed`

- **Found by:** The tester of bad input and limits, which was a model.
- **How it showed:** A file whose path had over 4,096 bytes made the agent take the kernel for broken.
- **Cause:** The kernel sent a longer path than the agent allows.
- **Fix:** Both share one limit of 3,072 bytes, which leaves room for the folders that results are stored in. Such files are left out with a notice,
  and the rest are collected.
- **Test:** `result_folders::results_keep_any_name_and_a_notice_says_what_is_left_out`.
- **Cost:** Paths between 3,072 bytes and what the host took are now left out.
- **Tried, and left:** Ending the channel with an error told of it, but the agent then took the last good file for cut, and removed it.

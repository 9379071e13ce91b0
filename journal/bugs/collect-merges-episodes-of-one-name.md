# Two episodes of one name shared a folder

- **Found by:** The testers of clients, and of bad input and limits, which were models.
- **How it showed:** A batch from the HTTP API had a failure and a pass of one name, and `collect` kept one.
- **Cause:** Only `run` checked names.
- **Fix:** A batch lists its `namesakes`, whose folders get their index: `NAME.1`. Besides, no command replaces a folder that it has itself written.
- **Test:** `result_folders::collect_gives_each_episode_of_one_name_its_own_folder_and_its_warp_log`.
- **Cost:** A field in the stored batch and in the API.
- **Tried, and left:** Refusing such a batch would break callers that the API accepts. Naming by order of arrival would move folders once a verdict is
  lost, and is left only for batches that were stored without the field.

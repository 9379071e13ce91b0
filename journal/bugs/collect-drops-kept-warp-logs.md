# `collect` dropped warp logs that were asked for

- **Found by:** The tester of clients, which was a model.
- **How it showed:** After `run --keep-warps --detach`, `collect` wrote no `warps.jsonl`.
- **Cause:** A batch did not say that it kept them.
- **Fix:** It does now, as `keep_warps`.
- **Test:** `result_folders::collect_gives_each_episode_of_one_name_its_own_folder_and_its_warp_log`.
- **Cost:** A field in the stored batch and in the API. A batch that was stored without it still needs its `run` command repeated.

# Running a `branch.toml` deleted it, and the failure's recording

- **Found by:** The testers of bad input and limits, and of clients, and of trunks, which were models.
- **How it showed:** The command that a failure prints wrote a fresh run over its own input.
- **Cause:** The file has its folder's name, and only `replay` and `shrink` spared their input.
- **Fix:** `Destination` never replaces a folder that an episode came from. If that is the episode's own, the episode is named `NAME.again` as it is
  submitted, so a later `collect` spares it too.
- **Test:** `result_folders::a_branch_with_long_names_runs_again_in_every_way_and_keeps_its_folder` and
  `result_folders::a_detached_run_of_a_branchs_file_is_collected_beside_it`.
- **Cost:** Such a run has another name.
- **Tried, and left:** Renaming alone misses a replay of several folders, and sparing alone misses `--detach`, so both are done.

# `run -o .` deleted the user's `uploads` and `results`

- **Found by:** The reviewer of the code, which was a model.
- **How it showed:** A second `run app.toml -o .` removed those folders of the user's own `app`, and the first replaced any `report.json`.
- **Cause:** Folders were removed whole by name.
- **Fix:** Results are written to a hidden draft beside the folder, and `record.json` lists what the run wrote. Only listed names are removed, and
  only once the draft is whole. If a file that no run wrote is in the way, the results go to `NAME.again`, and the summary says so.
- **Test:** `result_folders::results_go_beside_a_file_of_the_users_that_is_in_their_way` and
  `result_folders::later_runs_remove_what_the_earlier_one_wrote_and_nothing_else`.
- **Cost:** `record.json` gains `files`. Old and new results are on the disk together for a moment. Time was not measured.
- **Tried, and left:** A list in a file of its own was dropped, since `--brief` promises only `report.json`.

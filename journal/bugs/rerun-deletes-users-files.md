# A later run deleted the user's `.pcap`, `.core` and `.stdout` files

- **Found by:** The testers of bad input and limits, and of clients, which were models.
- **How it showed:** Files that a user kept in a folder of results were gone after the next run.
- **Cause:** Names were removed by their endings.
- **Fix:** Results are written to a hidden draft beside the folder, and `record.json` lists what the run wrote. Only listed names are removed, and
  only once the draft is whole. A folder with no list gets one from its record's members.
- **Test:** `result_folders::later_runs_remove_what_the_earlier_one_wrote_and_nothing_else`.
- **Cost:** `record.json` gains `files`. Old and new results are on the disk together for a moment. Time was not measured.
- **Tried, and left:** In a folder with no list, a user's file inside `results/<member>/` cannot be told from the run's, and still goes.

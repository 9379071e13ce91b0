# A second `collect` destroyed the only good copy

- **Found by:** The tester of clients, which was a model.
- **How it showed:** After the store lost an object, collecting again deleted what the first `collect` had saved.
- **Cause:** The folder was cleared before the download began. A search's findings were downloaded over an earlier run's files in the same way.
- **Fix:** Results are written to a hidden draft beside the folder, and `record.json` lists what the run wrote. Only listed names are removed, and
  only once the draft is whole. A draft that lacks an upload or a warp log never replaces a copy of the same run. Findings go the same way, and one
  that is saved already keeps its edited `branch.toml`.
- **Test:** `result_folders::what_the_farm_has_lost_is_told_and_costs_no_copy`.
- **Cost:** `record.json` gains `files`. Old and new results are on the disk together for a moment. Time was not measured.

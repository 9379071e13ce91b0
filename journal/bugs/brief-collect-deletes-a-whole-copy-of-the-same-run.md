# `collect --brief` deleted a whole copy of the same run

- **Found by:** The tester of clients, which was a model.
- **How it showed:** Only `report.json` was left of what `run` had saved.
- **Cause:** Only a copy that the farm called damaged was kept from replacing an earlier one.
- **Fix:** Every copy passes one check: it replaces no folder of the same run that has a file which it lacks. If each lacks something, both stay.
- **Test:** `own_results::a_brief_copy_replaces_an_earlier_run_and_no_whole_copy_of_its_own`.
- **Cost:** The earlier report is read. Not measured.

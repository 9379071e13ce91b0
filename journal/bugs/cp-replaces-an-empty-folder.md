# `cp` replaced an empty folder

- **Found by:** The tester of the clients, a model.
- **How it showed:** A copy of `/data` took the place of an empty `data` with mode 700, and was readable by all.
- **Cause:** `rename` replaces an empty folder.
- **Fix:** A folder is renamed only to a name that is free, as a folder of results is.
- **Test:** `copies::a_folder_comes_out_whole_and_the_run_goes_on_as_recorded`.
- **Cost:** A script that made the empty folder first, against the manual, now gets exit code 2.

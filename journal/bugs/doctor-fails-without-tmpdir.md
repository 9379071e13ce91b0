# `doctor` gave no finding if `TMPDIR` was missing

- **Found by:** A tester, which was a model.
- **How it showed:** It exited with 3.
- **Cause:** An error of the trial ended the command.
- **Fix:** It is a finding like any other.
- **Test:** `result_folders::doctor_names_a_missing_folder_for_temporary_files`.
- **Cost:** None.

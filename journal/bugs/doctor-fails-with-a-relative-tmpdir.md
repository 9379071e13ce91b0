# `doctor` failed its trial if `TMPDIR` was relative

- **Found by:** A lead from a tester or a fixer, which was a model. Another model showed it.
- **How it showed:** The trial could not start its farm. `run`, `up` and `bench` were right.
- **Cause:** It ran in another folder.
- **Fix:** It runs in the caller's, and is given whole paths.
- **Test:** `surroundings::doctors_trial_passes_with_a_relative_folder_for_temporary_files`.
- **Cost:** None.

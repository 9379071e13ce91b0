# `run` uploaded its own results

- **Found by:** The tester of clients, which was a model.
- **How it showed:** With `files = { "/app" = "." }`, `out` grew to 1.5, 14 and 135 MB in three runs, and a named batch could not be picked up again.
- **Cause:** An upload took the whole folder, and each folder of results keeps a copy of the upload.
- **Fix:** Uploads leave out what runs wrote, the command's JUnit file, and folders that have nothing else. A source that is one run's folder, or has only results, is taken whole.
- **Test:** `own_results::an_upload_has_no_results_unless_it_names_them`.
- **Cost:** A second walk of each folder. Not measured. Results that are kept as test data beside other files need an entry of their own in `files`.
- **Rejected:** To leave out all of `--out`, which may be `build` and hold the user's programs.

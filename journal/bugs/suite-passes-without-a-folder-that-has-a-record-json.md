# A suite passed without a folder that had the user's own `record.json`

- **Found by:** The tester of clients, which was a model.
- **How it showed:** `run suite` exited 0, and never ran the failing episode beside that file.
- **Cause:** Any folder with a file of that name counted as results, with all that was below it.
- **Fix:** Only the files that a run's record lists are left out (`run/written.rs`).
- **Test:** `own_results::a_suite_leaves_out_only_what_a_run_wrote`.
- **Cost:** Each record below the suite is read. Not measured.
- **Rejected:** To check the record, and still drop its whole folder. With `--out suite`, the results of `raft.toml` land in the user's `suite/raft`, whose episodes would vanish from the second run on.

# Two commands mixed one folder of results

- **Found by:** The second tester of clients, which was a model.
- **How it showed:** A `pass` report lay beside a failing run's files.
- **Cause:** Files were removed and moved in one by one, with no lock.
- **Fix:** A command locks the folder for all of that, and for setting a finding aside. A new folder is renamed into place only if the name is free.
  After 5 s of waiting, the results go to `.again`.
- **Test:** `result_moves::a_command_keeps_out_of_a_folder_that_a_suspended_one_is_filling`.
- **Cost:** Up to 5 s behind a suspended command. Commands on different machines take turns only if their file system shares locks on folders.
- **Tried, and left:** A lock on all of `--out`, or a wait with no end, was argued and not built: one suspended command would stop the others, deaf to
  Ctrl-C.

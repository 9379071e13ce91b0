# `collect` with every verdict exits with 3 after a restore

- **Found by:** A tester of the operator's tools, a model.
- **How it shows:** A backup from while a batch ran is restored as `run` or `collect` saves its last results. The command has them all, and exits with 3: "0 of 10 episodes have no verdict". 9b1f49ad exits with 0.
- **Cause:** `exit_of_batch` reads the batch again, and needs a conclusion.
- **Fix:** A command that waits, and finds the batch running again, waits for its end. To judge only what was saved would miss what a batch's conclusion says of the whole.
- **Test:** None in the suite. The tester's script now exits with 0, but its restore races with the last downloads, so it could fail by chance.
- **Cost:** The command waits while the restored farm runs those episodes again.

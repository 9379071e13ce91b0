# A `farm.run` that timed out left its batch running

- **Found by:** The tester of clients, which was a model.
- **How it showed:** Its episodes ran on under a name that nobody knew, and nothing was saved.
- **Cause:** On any exception `subprocess.run` sends SIGKILL.
- **Fix:** The command gets SIGTERM, and 60 s to end. A second exception kills it.
- **Test:** `test_commands.py`, `test_a_run_whose_caller_leaves_cancels_its_batch_and_saves_its_results`.
- **Cost:** The exception is raised once the command has cleaned up.

# A dead Python kept its tied batch and its hold

- **Found by:** The tester of clients, which was a model.
- **How it showed:** 35 s after Python was killed its batch ran on, and its `exec` stopped warps.
- **Cause:** Its `lockstep` children lived on, and kept renewing.
- **Fix:** A command watches its caller's process, and takes its end for SIGTERM: see [one way to run a command](../python-commands.md). A temporary farm also removes its own folder.
- **Test:** `test_commands.py`, `test_a_run_whose_caller_leaves_cancels_its_batch_and_saves_its_results`.
- **Cost:** One thread in each such command.

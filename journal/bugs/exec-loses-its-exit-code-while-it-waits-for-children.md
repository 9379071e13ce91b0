# `exec` lost its exit code while it waited for children

- **Found by:** A tester of the recent fixes, which was a model.
- **How it showed:** `sh -c 'sleep 1d & touch /go'` exited with 0. The episode passed within 2 s, or its member was killed, and `exec` exited with 3. This was a regression of [waiting for children](exec-drops-output-that-goes-through-tee.md).
- **Cause:** Only a task of the guest's kernel knew the code, and the agent ends a member's channels itself.
- **Fix:** The kernel tells the agent at the exit, and any later end of the channel gives that code. Host files are checked as for any command's result.
- **Test:** `a_command_that_has_exited_keeps_its_code_and_its_daemon` in `streams.rs`. **Cost:** none known.

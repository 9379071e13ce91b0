# `exec` hung on a member that was frozen after the command's exit

- **Found by:** A tester of the recent fixes, which was a model.
- **How it showed:** A command left a child and exited. A freeze came a second later, and `exec` waited for the thaw. This was a regression of [waiting for children](exec-drops-output-that-goes-through-tee.md).
- **Cause:** The 2 s are a timer of the member.
- **Fix:** A freeze ends that wait.
- **Test:** `a_command_that_has_exited_keeps_its_code_and_its_daemon` in `streams.rs`. **Cost:** none known.

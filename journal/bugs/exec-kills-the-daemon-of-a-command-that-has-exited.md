# `exec` killed the daemon of a command that had exited

- **Found by:** A tester of the recent fixes, which was a model.
- **How it showed:** A fork, or the caller's death, within 2 s of the exit killed what the command had left running. This was a regression of [waiting for children](exec-drops-output-that-goes-through-tee.md).
- **Cause:** The channel kept the command's session, which it kills when its caller goes.
- **Fix:** It lets go of the session at the exit.
- **Test:** `a_command_that_has_exited_keeps_its_code_and_its_daemon` in `streams.rs`. **Cost:** none known.

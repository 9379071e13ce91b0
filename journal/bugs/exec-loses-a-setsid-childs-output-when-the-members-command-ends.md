# `exec` lost the output of a child in another session when the member's command ended

- **Found by:** A tester of [the fix for children in the command's own session](exec-loses-its-childrens-output-when-the-members-command-ends.md), which was a model. 82a61bc loses it too.
- **How it shows:** A command leaves a `setsid` child that holds its output, and the member's own command ends while `exec` waits for that. `exec` exits with 0, and no output.
- **Cause:** The end of a member's command spares processes by their session, and `exec` waits for whoever holds its output.
- **Fix:** Each process knows which launched command it descends from, and that decides who is spared. To spare only those that hold the pipes would kill the earlier stages of a pipeline.
- **Test:** `exec_output::the_end_of_a_members_command_spares_a_child_in_another_session`. **Cost:** four bytes a process.

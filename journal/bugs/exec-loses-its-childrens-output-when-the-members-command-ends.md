# `exec` lost its children's output when the member's command ended

- **Found by:** A tester of the second fix of [`exec`'s wait for children](exec-drops-output-that-goes-through-tee.md), which was a model. It was a regression of 1e063245.
- **How it showed:** A script whose output went through a filter stopped the member's server as its last step. `exec` exited with 0, and no output.
- **Cause:** To spare a daemon when its caller left, the channel forgot its session at the command's exit. That field also kept the session from being killed with the member's leftovers.
- **Fix:** The channel keeps its session, and a caller's leaving spares it once there is an exit code.
- **Test:** `streams::the_end_of_a_members_command_spares_children_that_exec_waits_for`.
- **Cost:** None.

# `exec` loses the output of a child in another session when the member's command ends

Open. Its script is in `reproducers/open`.

- **Found by:** A tester of [the fix for children in the command's own session](exec-loses-its-childrens-output-when-the-members-command-ends.md), which was a model. 82a61bc loses it too.
- **How it shows:** A command leaves a `setsid` child that holds its output, and the member's own command ends while `exec` waits for that. `exec` exits with 0, and no output.
- **Cause:** The end of a member's command spares processes by their session, and `exec` waits for whoever holds its output.
- **Attempts:** None.
